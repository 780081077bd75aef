// The contents of `wait`, `progress` and `evidence`.
#pragma once

#include "base/common/lru_cache.h"
#include "provider/process/evidence/process_observer.h"
#include "provider/process/status.h"

namespace tgfs::process {

Result<std::string> read_waits(const Process& process, const EvidenceSources& sources);

// The context switches of a process. /proc has only those of live threads, so an exited thread keeps its last
// counts.
class SwitchCounter {
 public:
  struct Counts {
    uint64_t voluntary = 0;
    uint64_t involuntary = 0;
  };

  Counts read_counts(const Process& process);

 private:
  std::map<pid_t, Counts> thread_counts_;
  Counts total_counts_;
};

// Compares each read of a process's `progress` with the previous one. Thread-safe.
class ProgressTracker {
 public:
  Result<Bytes> read_progress(const Process& process, const EvidenceSources& sources, const ByteRange& range,
                              QueryContext& queries);

 private:
  struct Baseline {
    std::shared_ptr<std::mutex> mutex;  // Shared with the previous baseline, which the same read uses.
    ProcessObserver observer{/*is_child=*/false, /*later_round_count=*/1};
    SwitchCounter switches;
  };

  // By process key. The reads of one process do not overlap.
  LruCache<uint64_t, Baseline> baselines_{256};
};

// One open `evidence` file. It observes a process and its descendants from its first read on.
class EvidenceReader : public std::enable_shared_from_this<EvidenceReader> {
 public:
  Result<Bytes> read_evidence(const Process& process, EvidenceSources sources, const ByteRange& range,
                              QueryContext& queries);

 private:
  // Puts first the processes that have used a CPU since the previous read, and then the observed ones.
  // Returns the keys of the former.
  std::set<uint64_t> rank_children(std::vector<ProcessPointer>& processes);
  std::string finish_round(QueryContext& queries);

  const std::shared_ptr<std::mutex> mutex_ = std::make_shared<std::mutex>();
  ProcessObserver observer_;
  // By key, the `children_` that are no descendants, and whether each is proven to belong to the job.
  std::map<uint64_t, bool> orphans_;
  std::map<uint64_t, uint64_t> cpu_ticks_;  // Of all descendants and orphans, by process key.
  std::set<uint64_t> busy_keys_;            // From `rank_children`.
  // By process key, which is the order of their start. Null for one that could not be read.
  std::map<uint64_t, std::unique_ptr<ProcessObserver>> children_;
};

}  // namespace tgfs::process
