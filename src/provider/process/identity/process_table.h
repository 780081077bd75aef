// A snapshot of the current user's processes.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "base/common/time.h"
#include "provider/process/identity/rank_identity.h"
#include "provider/process/process.h"

namespace tgfs::process {

struct ProcessRecord {
  ProcessStat stat;
  std::optional<RankIdentity> identity;  // Also set for the wrappers and children of a rank.
  bool is_rank = false;
};

using ProcessTable = std::map<pid_t, ProcessRecord>;
using ProcessTablePointer = std::shared_ptr<const ProcessTable>;

// Returns the PIDs of the ancestors of `pid` that are in `table`, starting with its parent.
std::vector<pid_t> list_ancestors(const ProcessTable& table, pid_t pid);

// Thread-safe.
class ProcessScanner {
 public:
  // Reads the environment only of processes that started or called exec after the previous scan.
  Result<ProcessTablePointer> scan_processes();
  // Returns the identity of the process if it is a rank. Reuses a recent scan that includes the process.
  std::optional<RankIdentity> find_rank(pid_t pid, const ProcessStat& stat);
  // Returns all descendants of `process` that belong to the current user, in the order of their start.
  Result<std::vector<ProcessPointer>> list_descendants(const Process& process);

 private:
  ProcessTablePointer get_last_table();
  // Returns true to only one of the threads that find the last scan expired.
  bool claim_refresh();

  std::mutex mutex_;  // Not held during a scan, which may block on one process's memory.
  ProcessTablePointer last_table_;
  TimePoint last_scan_time_;
};

}  // namespace tgfs::process
