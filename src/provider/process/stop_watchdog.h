// Ends the leases that the node server fails to end, because it is paused or has died.
#pragma once

#include "provider/process/resume_at_exit.h"
#include "provider/process/stop_table.h"

namespace tgfs::process {

// Finds a process again without a descriptor. See Process::reopen.
struct ProcessId {
  uint64_t key = 0;
  uint64_t inode = 0;
};

ProcessId get_process_id(const Process& process);
// As Process::reopen, whose mutexes another thread may have held at a fork. The result has no key.
Result<std::shared_ptr<Process>> open_without_mutex(ProcessId id);
// Names the calling process as a helper of its node server, and blocks all signals.
void prepare_watchdog_process();

struct WatchedProcess {
  ProcessId id;
  TimePoint notification_time;
  TimePoint poll_time;
  ResumeAtExit resume_at_exit;
  // At the last poll.
  std::vector<StopHolder> holders;
  bool resumes_at_exit = false;
  std::string row_copy;  // Only with `resumes_at_exit`, and until the next notification.
};

// Ends the leases of `server` that have expired, or all of them unless it is alive. Returns whether the
// process must still be watched.
bool poll_watched_process(WatchedProcess& watched, const StopHolder& server, bool is_server_alive,
                          TimePoint lock_deadline);

// A child process that reads the stop table. If it is killed too, the kernel sends SIGCONT to the processes
// that it would have resumed at its last poll, or that it has since been given to guard. Not thread-safe.
class LeaseWatchdog {
 public:
  static constexpr Duration kPollInterval = std::chrono::milliseconds(100);

  ~LeaseWatchdog() { end_child(); }

  // Makes the child watch the leases of `server` on the process. Starts it, or replaces one that was killed.
  Status watch_process(ProcessId id, const StopHolder& server);
  // Precedes a SIGSTOP for a process that only leases of this node server hold. The result must stay open
  // until that signal has been sent. Requires an earlier `watch_process`.
  DescriptorPair guard_stop(const Process& process, ProcessId id);
  // The child first ends the leases that it watches.
  void end_child();
  // Ends no lease: a breakpoint may have added one that the node server has yet to learn of.
  void dismiss_child();

 private:
  pid_t pid_ = 0;
  DescriptorPair pipe_;  // Of ProcessId values. With the read end open here, a write raises no SIGPIPE.
  DescriptorPair guard_sockets_;  // For ResumeAtExit. A killed child's successor gets what it has not read.
};

}  // namespace tgfs::process
