// Lets the process finish its commits before it exits.
#pragma once

#include "base/common/time.h"

namespace tgfs {

// Exists while a commit changes a file. Thread-safe.
class RunningCommit {
 public:
  RunningCommit();
  RunningCommit(const RunningCommit&) = delete;
  RunningCommit& operator=(const RunningCommit&) = delete;
  ~RunningCommit();

  // True if the commit must not start, because the process may exit without waiting for it.
  bool is_too_late() const { return is_too_late_; }
  static void record_progress();

 private:
  bool is_too_late_;
};

// Returns when no commit is running, or none has progressed for `stall_timeout`. Later ones are too late.
void wait_for_running_commits(Duration stall_timeout);

}  // namespace tgfs
