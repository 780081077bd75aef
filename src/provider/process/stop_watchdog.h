// Ends the leases that the node server fails to end, because it is paused or has died.
#pragma once

#include "provider/process/stop_table.h"

namespace tgfs::process {

// Finds a process again without a descriptor. See Process::reopen.
struct ProcessId {
  uint64_t key = 0;
  uint64_t inode = 0;
};

// A child process that reads the stop table. If it is killed too, the kernel sends SIGCONT to the processes
// that it would have resumed at its last poll. Not thread-safe.
class LeaseWatchdog {
 public:
  static constexpr Duration kPollInterval = std::chrono::milliseconds(100);

  ~LeaseWatchdog() { end_child(); }

  // Makes the child watch the leases of `server` on the process. Starts it, or replaces one that was killed.
  Status watch_process(ProcessId id, const StopHolder& server);
  // The child first ends the leases that it watches.
  void end_child();

 private:
  pid_t pid_ = 0;
  DescriptorPair pipe_;  // Of ProcessId values. With the read end open here, a write raises no SIGPIPE.
};

}  // namespace tgfs::process
