// A debug register of one thread that stops its process, without ptrace and without a change of its code.
#pragma once

#include <sys/types.h>

#include "base/common/file_descriptor.h"

namespace tgfs::process {

// x86-64 has this many debug registers for each thread, and aarch64 usually 6.
inline constexpr size_t kMaxBreakpointAddressCount = 4;

// The kernel sends SIGSTOP to the thread before the instruction runs. The breakpoint ends with this object or
// its process, and from Linux 5.13 on with an execve of the thread.
class HardwareBreakpoint {
 public:
  // The descriptor is at least `descriptors.first`, and below `descriptors.second`. An error other than ESRCH
  // names its remedy.
  static Result<HardwareBreakpoint> create(pid_t thread_id, uint64_t address,
                                           std::pair<int, int> descriptors);

  HardwareBreakpoint(HardwareBreakpoint&& other) noexcept;
  ~HardwareBreakpoint();

  // Makes the descriptor readable at each hit, and hang up at an execve. This locks two pages of the user's
  // memory, and does nothing if that fails.
  void enable_polling();
  // Returns -1 without polling.
  int get_polled_descriptor() const { return ring_ != nullptr ? event_.get() : -1; }
  // Whether the thread has hit it since the previous call. Interrupts the thread if that is running.
  bool take_hit();
  // It starts disabled.
  void enable();
  void disable();

 private:
  explicit HardwareBreakpoint(FileDescriptor event) : event_(std::move(event)) {}

  FileDescriptor event_;
  void* ring_ = nullptr;
  uint64_t hit_count_ = 0;
};

}  // namespace tgfs::process
