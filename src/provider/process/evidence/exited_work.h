// Detects threads and children that have exited, even if no sample has seen them.
#pragma once

#include "provider/process/process.h"

namespace tgfs::process {

// The kernel keeps the CPU time of exited threads, and the page faults of reaped children, in the process's
// totals.
class ExitedWorkDetector {
 public:
  void add_round(const Process& process);
  // Whether a thread has exited, or a child was reaped, since the first round.
  bool has_exited_work() const { return has_exited_work_; }

 private:
  std::chrono::nanoseconds max_exited_cpu_time_ = std::chrono::nanoseconds::max();
  uint64_t child_page_fault_count_ = UINT64_MAX;
  bool has_exited_work_ = false;
};

}  // namespace tgfs::process
