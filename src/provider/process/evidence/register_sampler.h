// Compares the registers of a loop whose thread cannot be stopped safely. A hardware breakpoint copies them.
#pragma once

#include "base/common/file_descriptor.h"

struct perf_event_attr;
struct perf_event_mmap_page;

namespace tgfs::process {

enum class RegisterChange : uint8_t { kPending, kNone, kPossible };

// Holds one debug register of the thread, and two pages of the user's lockable memory.
class RegisterSampler {
 public:
  // `breakpoint` is disabled, and at an instruction that each iteration executes.
  RegisterSampler(pid_t thread_id, perf_event_attr breakpoint);
  RegisterSampler(const RegisterSampler&) = delete;
  ~RegisterSampler();

  // Compares the registers that a call preserves.
  RegisterChange compare_samples() const;

 private:
  FileDescriptor event_;
  perf_event_mmap_page* ring_ = nullptr;  // Null if the kernel has refused.
};

}  // namespace tgfs::process
