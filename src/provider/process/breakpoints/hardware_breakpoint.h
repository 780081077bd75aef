// A debug register of one thread that stops its process, without ptrace and without a change of its code.
#pragma once

#include <sys/types.h>

#include <optional>

#include "base/common/file_descriptor.h"
#include "base/common/time.h"

namespace tgfs::process {

// x86-64 has this many debug registers for each thread, and aarch64 usually 6.
inline constexpr size_t kMaxBreakpointAddressCount = 4;

struct BreakpointSample {
  TimePoint time;
  uint64_t first_argument = 0;
  Duration later_cpu_time{};  // That the thread has used since.
};

// The kernel sends SIGSTOP to the thread before the instruction runs. The breakpoint ends with this object or
// its process, and from Linux 5.13 on with an execve of the thread. It locks two pages of the user's memory.
class HardwareBreakpoint {
 public:
  // The descriptor is at least `descriptors.first`, and below `descriptors.second`. An error other than ESRCH
  // names its remedy.
  static Result<HardwareBreakpoint> create(pid_t thread_id, uint64_t address,
                                           std::pair<int, int> descriptors);

  HardwareBreakpoint(HardwareBreakpoint&& other) noexcept;
  ~HardwareBreakpoint();

  // It becomes readable at each hit, and hangs up once `has_ended`.
  int get_descriptor() const { return event_.get(); }
  // Whether the thread has exited or called execve.
  bool has_ended() const;
  // Returns the last hit since the previous call. Without one, makes no system call.
  std::optional<BreakpointSample> take_hit();
  // It starts disabled.
  void enable();
  void disable();

 private:
  HardwareBreakpoint(FileDescriptor event, void* ring) : event_(std::move(event)), ring_(ring) {}

  FileDescriptor event_;
  void* ring_ = nullptr;
  uint64_t read_offset_ = 0;
};

}  // namespace tgfs::process
