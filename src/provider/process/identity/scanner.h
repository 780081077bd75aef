// Snapshots of the current user's processes and jobs.
#pragma once

#include <mutex>

#include "provider/process/identity/job_table.h"
#include "provider/process/identity/process_table.h"
#include "provider/process/identity/role.h"

namespace tgfs::process {

struct ProcessSnapshot {
  ProcessTree tree;
  JobTable jobs;
  // Of each PID in a job's `rank_pids`. Successive snapshots share these objects, and so their open files.
  std::map<pid_t, ProcessPointer> ranks;

  // Returns ESRCH if the process with `pid` is no longer the one in this snapshot.
  Result<ProcessPointer> open_process(pid_t pid) const;
  // Returns all descendants of `process` that belong to the current user, in the order of their start.
  Result<std::vector<ProcessPointer>> list_descendants(const Process& process) const;
};
using SnapshotPointer = std::shared_ptr<const ProcessSnapshot>;

struct RankIdentity {
  std::string job_name;
  uint32_t rank = 0;
  std::string slurm_job;
  bool is_command = false;  // It has a wrapper, and nothing shows that it is more than one of its commands.
};

// Thread-safe.
class ProcessScanner {
 public:
  // A nonempty `slurm_job` hides the jobs that belong to another Slurm job. `close_cached_files` is called if
  // a scan lacks descriptors.
  ProcessScanner(ProcessReader reader, std::string slurm_job, std::function<void()> close_cached_files = {})
      : slurm_job_(std::move(slurm_job)),
        close_cached_files_(std::move(close_cached_files)),
        table_(std::move(reader)) {}

  // Includes every process that started before the call. A process whose read blocks delays one scan by 0.2
  // s. With kForbidden, returns EWOULDBLOCK unless the previous snapshot is current.
  Result<SnapshotPointer> scan_processes(Blocking blocking = Blocking::kAllowed);
  // Unlike Process::open, does not block on a process that is stuck in exec, and takes no thread's ID.
  Result<ProcessPointer> open_process(pid_t pid);
  // Returns nothing unless `process` is a rank. Reuses a recent snapshot that includes the process.
  std::optional<RankIdentity> find_rank(const Process& process);
  // `process` was a rank in an earlier scan. Returns ESTALE if it has since turned out to be a wrapper, or
  // may be one. Reuses a recent snapshot whose scan started at or after `min_scan_time`.
  Status check_rank(const Process& process, RankEvidence evidence, Blocking blocking,
                    TimePoint min_scan_time);
  // As ProcessSnapshot::list_descendants, after a scan.
  Result<std::vector<ProcessPointer>> list_descendants(const Process& process);

 private:
  SnapshotPointer build_snapshot(const ProcessSnapshot* previous);
  // Returns null unless the last scan started at or after `time`.
  SnapshotPointer get_snapshot_since(TimePoint time);

  const std::string slurm_job_;
  const std::function<void()> close_cached_files_;
  std::mutex scan_mutex_;  // Guards the next three members.
  ProcessTable table_;
  FirstRankStarts first_rank_starts_;
  bool has_unopened_rank_ = false;
  std::mutex snapshot_mutex_;  // Guards the members below, and is not held during a scan.
  SnapshotPointer snapshot_;
  TimePoint scan_start_time_;
};

}  // namespace tgfs::process
