// Observes one process over successive reads.
#pragma once

#include "provider/process/evidence/memory_tracker.h"
#include "provider/process/evidence/thread_sampler.h"

namespace tgfs::process {

// Not thread-safe.
class ProcessObserver {
 public:
  // Takes the samples of a round. They count once finish_round has been called. `read_time` is when the read
  // began that covers this process.
  Status start_round(const Process& process, ModuleCache& modules, ChannelScanner& channels,
                     const PeerResolver& resolve_peer, QueryContext& queries, TimePoint read_time);
  // Does not block. Does nothing but ask while names are missing and `queries` has not expired.
  void finish_round(QueryContext& queries);
  // Of the last round, for all rounds so far. Omits the idle threads of libraries.
  evidence::Evidence describe_process(bool is_child = false) const;

 private:
  struct ObservedThread {
    ThreadTracker tracker;
    size_t index = 0;
    uint64_t caused_wake_count = 0;
    uint64_t thread_pointer = 0;
    uint32_t last_round = 0;
    std::vector<ThreadSample> pending_samples;
    ThreadCounters pending_counters;
  };

  // Adds further samples if the one in `observed` would not show what the thread does.
  static void take_more_samples(ThreadSampler& sampler, pid_t thread_id, ObservedThread& observed,
                                TimePoint deadline, TimePoint starvation_deadline);
  void commit_samples();

  std::map<pid_t, ObservedThread> threads_;
  MemoryTracker data_pages_{MemoryTracker::Scope::kData};
  MemoryTracker library_pages_{MemoryTracker::Scope::kLibrary};
  MemoryTracker shared_pages_{MemoryTracker::Scope::kShared};
  uint32_t round_count_ = 0;
  TimePoint first_round_time_;
  Duration duration_{};
  uint64_t first_received_byte_count_ = 0;
  bool has_received_data_ = false;
};

// Reads the counters of a thread from /proc. Those that the kernel lacks are 0.
ThreadCounters read_thread_counters(const Process& process, pid_t thread_id);

}  // namespace tgfs::process
