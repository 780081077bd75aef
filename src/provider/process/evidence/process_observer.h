// Observes one process over successive reads.
#pragma once

#include "base/common/memory_budget.h"
#include "provider/process/evidence/clock_scan.h"
#include "provider/process/evidence/descriptor_state.h"
#include "provider/process/evidence/exited_work.h"
#include "provider/process/evidence/socket_timeout.h"
#include "provider/process/evidence/thread_sampler.h"

namespace tgfs::process {

// Not thread-safe.
class ProcessObserver {
 public:
  // Takes the samples of a round. Returns ENOMEM, and starts afresh, if its history exceeds the memory
  // budget.
  Status start_round(const Process& process, const EvidenceSources& sources, QueryContext& queries);
  // Returns the facts of all rounds so far, without the idle threads of libraries. The last round counts once
  // its names have arrived or `queries` has expired. Does not block.
  evidence::Evidence finish_round(QueryContext& queries);
  bool has_interpreter() const { return has_interpreter_; }

 private:
  struct ObservedThread {
    ThreadTracker tracker;
    LoopProbe probe;
    SocketTimeoutReader socket_timeouts;
    std::vector<ThreadSample> pending_samples;
    ThreadCounters pending_counters;
    std::optional<ClockReads> clock_reads;  // Empty until its loop needs a proof.
    bool may_await_shared_memory = false;
    bool makes_system_calls = false;
  };

  // Whether samples would equal those of the first round, because no thread has run since.
  bool is_asleep(const Process& process) const;
  Status sample_process(const Process& process, const EvidenceSources& sources, QueryContext& queries);
  // Adds further samples if the one in `observed` would not show what the thread does.
  void take_more_samples(ThreadSampler& sampler, ObservedThread& observed, TimePoint read_time,
                         TimePoint deadline);
  void commit_samples();
  evidence::Evidence describe_process() const;
  evidence::Thread describe_thread(const ObservedThread& observed) const;
  // Whether no thread of the program but `observed` has run.
  bool is_alone(const ObservedThread& observed) const;
  bool needs_memory_verification() const;

  std::map<pid_t, ObservedThread> threads_;
  pid_t main_thread_id_ = 0;
  ThreadMemory thread_memory_;  // From the rounds before `verifier_`.
  std::optional<PageSample> pages_;
  std::unique_ptr<MemoryVerifier> verifier_;
  std::unique_ptr<MemoryReservation> reservation_;
  int paused_pass_count_ = 0;
  uint32_t round_count_ = 0;
  TimePoint first_round_time_;
  DescriptorTable sockets_;
  DescriptorStateTracker descriptor_state_;  // From the rounds with `verifier_`.
  uint64_t min_socket_byte_count_ = UINT64_MAX;
  evidence::Volume socket_traffic_ = evidence::Volume::kNone;
  bool exceeds_heartbeat_rate_ = false;  // On its sockets.
  bool has_uncounted_socket_ = false;    // Only TCP has counters.
  ExitedWorkDetector exited_work_;
  bool has_new_thread_ = false;
  bool has_interpreter_ = false;
};

}  // namespace tgfs::process
