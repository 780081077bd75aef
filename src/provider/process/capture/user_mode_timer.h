// A timer that signals a thread only while it runs its own code.
//
// PTRACE_INTERRUPT ends a system call that is in progress, and /proc does not show whether a running thread
// is in one. The kernel's CPU clock event with `exclude_kernel` fires only in user mode, and its signal is
// delivered before the thread's next instruction.
#pragma once

#include <sys/types.h>

#include <optional>

#include "base/common/file_descriptor.h"
#include "base/common/time.h"

namespace tgfs::process {

class UserModeTimer {
 public:
  // Returns nothing if the kernel refuses, as it does where `kernel.perf_event_paranoid` is above 2.
  static std::optional<UserModeTimer> create(pid_t thread_id);

  // Sends `signal_number` repeatedly until `disarm`.
  bool arm(int signal_number);
  void disarm();

 private:
  explicit UserModeTimer(FileDescriptor event) : event_(std::move(event)) {}

  FileDescriptor event_;
};

// The first timer of a host takes an RCU grace period, about 35 ms, to create. This pays for it in advance,
// on another thread.
void prepare_user_mode_timers();

}  // namespace tgfs::process
