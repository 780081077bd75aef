// Cleanup that runs however the tool ends.
#pragma once

#include <functional>
#include <memory>

#include "base/common/file_descriptor.h"
#include "base/common/time.h"

namespace tgfs::stacks {

// Runs in a cleanup process at each `interval` until its action starts.
struct PeriodicTask {
  std::function<void()> run;
  std::chrono::milliseconds interval{-1};  // Never, by default.
};

// A child process that runs an action when this process closes a pipe or dies, even by SIGKILL. On SIGINT,
// SIGTERM and SIGHUP, this process waits for the actions before it exits. Actions run in the reverse order of
// their creation, in which the objects must also be finished. Requires a single-threaded process.
class CleanupProcess {
 public:
  // The child prints the error that `action` returns.
  static Result<std::unique_ptr<CleanupProcess>> start(const std::function<Status()>& action,
                                                       const PeriodicTask& task = {});
  ~CleanupProcess() { finish(); }

  // Runs the action, unless it has run. Returns whether it succeeded. Async-signal-safe.
  bool finish();

 private:
  pid_t pid_ = 0;
  int exit_status_ = 0;
  FileDescriptor pipe_;
  CleanupProcess* previous_ = nullptr;
};

}  // namespace tgfs::stacks
