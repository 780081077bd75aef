// Observes one process over successive reads.
#pragma once

#include "base/common/memory_budget.h"
#include "provider/process/evidence/page_sample.h"
#include "provider/process/evidence/thread_sampler.h"

namespace tgfs::process {

// Not thread-safe.
class ProcessObserver {
 public:
  // `later_round_count` is the least number of rounds after the first that must give a result.
  explicit ProcessObserver(bool is_child = false, size_t later_round_count = 4)
      : is_child_(is_child), later_round_count_(later_round_count) {}

  // Takes the samples of a round. Returns ENOMEM, and starts afresh, if its history and samples exceed
  // the memory budget.
  Status start_round(const Process& process, const EvidenceSources& sources, QueryContext& queries);
  // Returns the facts of all rounds so far, without the idle threads of libraries. The last round counts once
  // its names have arrived or `queries` has expired. Does not block.
  evidence::Evidence finish_round(QueryContext& queries);
  bool has_interpreter() const { return has_interpreter_; }

 private:
  struct ObservedThread {
    ThreadTracker tracker;
    std::vector<ThreadSample> pending_samples;
    ThreadCounters pending_counters;
  };

  Status observe_threads(const Process& process, const EvidenceSources& sources, QueryContext& queries);
  // Whether samples would equal those of the first round, because no thread has run since.
  bool is_asleep(const Process& process) const;
  Status sample_process(const Process& process, const EvidenceSources& sources, QueryContext& queries);
  // Adds further samples if the one in `observed` would not show what the thread does.
  void take_more_samples(ThreadSampler& sampler, ObservedThread& observed, TimePoint read_time,
                         TimePoint deadline);
  void count_descriptor_bytes(const EvidenceSources& sources);
  void count_datagrams(const Process& process, const EvidenceSources& sources);
  void count_exited_work(const Process& process);
  // Commits them if all names have arrived, or `queries` has expired.
  void name_samples(QueryContext& queries);
  void commit_samples();
  // Includes the samples that wait for their names.
  size_t count_bytes() const;
  evidence::Evidence describe_process() const;
  evidence::Thread describe_thread(const ObservedThread& observed) const;
  // Whether no thread of the program but `observed` has run.
  bool is_alone(const ObservedThread& observed) const;
  // Also counts the threads of libraries, except those of MPI.
  bool has_other_active_thread(const ObservedThread& observed) const;

  bool is_child_;
  size_t later_round_count_;
  std::map<pid_t, ObservedThread> threads_;
  pid_t main_thread_id_ = 0;
  RangeSet thread_addresses_;  // As in ThreadSampler.
  std::optional<PageSample> pages_;
  std::unique_ptr<MemoryReservation> reservation_;
  std::unique_ptr<MemoryReservation> sampling_memory_;  // Only during `start_round`.
  uint32_t round_count_ = 0;
  TimePoint first_round_time_;
  Duration duration_{};
  DescriptorTable descriptors_;
  std::map<std::string, uint64_t> descriptor_byte_counts_;  // By link: a socket's bytes, or a file's offset.
  uint64_t moved_byte_count_ = 0;                           // Their growth.
  std::set<std::string> connecting_addresses_;              // Of the last round.
  std::string unanswered_address_;                          // One of them that the round before also had.
  std::optional<uint64_t>
      first_datagram_count_;     // Of the network namespace, since the process has a UDP socket.
  uint64_t datagram_count_ = 0;  // Its growth.
  // The kernel keeps the CPU time of exited threads and of reaped children in the process's totals.
  Duration first_exited_cpu_time_ = Duration::max();  // An upper bound.
  Duration exited_cpu_time_{};                        // A lower bound of its growth.
  uint64_t child_fault_count_ = UINT64_MAX;           // Of the last round.
  uint32_t reaping_round_count_ = 0;                  // In which it has grown.
  uint64_t first_written_byte_count_ = UINT64_MAX;
  uint64_t written_byte_count_ = 0;   // Since then, also by reaped children.
  bool has_idle_descendant_ = false;  // In any round.
  bool has_new_thread_ = false;
  bool has_timer_ = false;
  bool has_only_leases_ = false;  // It is stopped, and only by leases.
  bool has_interpreter_ = false;
};

}  // namespace tgfs::process
