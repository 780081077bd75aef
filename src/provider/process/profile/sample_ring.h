// Periodic samples of a running thread, which the kernel takes without stopping it.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "base/common/time.h"
#include "provider/unwind/machine_state.h"

struct perf_event_mmap_page;

namespace tgfs::process {

// The top of a thread's stack at one instant.
class SampledStack final : public unwind::Memory {
 public:
  size_t read_bytes(uint64_t address, std::span<std::byte> buffer) override;

  unwind::Registers registers;
  std::string bytes;        // From the stack pointer up.
  bool has_missed = false;  // A read was beyond `bytes`.
};

class SampleRing {
 public:
  // Takes a sample for each `period` of the thread's CPU time, or without the right to sample the kernel, for
  // each that ends in user mode. Returns null if the kernel refuses, or the user has no lockable memory left.
  static std::unique_ptr<SampleRing> create(pid_t thread_id, Duration period);

  SampleRing(perf_event_mmap_page* ring, bool excludes_kernel)
      : ring_(ring), excludes_kernel_(excludes_kernel) {}
  SampleRing(const SampleRing&) = delete;
  ~SampleRing();

  bool excludes_kernel() const { return excludes_kernel_; }
  // The ring holds 7 samples, and drops later ones. Returns whether it may have done so.
  bool take_samples(absl::FunctionRef<void(SampledStack&)> visit);

 private:
  perf_event_mmap_page* ring_;  // The mapping keeps the event, so a ring takes no descriptor.
  bool excludes_kernel_;
};

}  // namespace tgfs::process
