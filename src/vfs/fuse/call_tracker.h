// Tells a thread's pending write system call from its later ones, which can have the same arguments. Every
// function may block.
#pragma once

#include <sys/types.h>

#include <optional>

#include "base/common/file_descriptor.h"

namespace tgfs::fuse {

enum class CallState : uint8_t {
  kUnknown,
  kPending,
  kReturned,
  kCallerExited,  // Also through the execve of another thread.
};

class CallTracker {
 public:
  // `thread` must be waiting for the reply to a request of the call.
  static std::optional<CallTracker> track_call(pid_t thread);

  CallState read_state() const;

 private:
  FileDescriptor io_file_;
  FileDescriptor maps_file_;  // Reads as empty once its address space is gone.
  std::string counters_;      // From `io_file_`. The kernel counts a call when it returns.
};

}  // namespace tgfs::fuse
