// A stop that ends by itself.
#pragma once

#include "base/common/time.h"
#include "provider/process/process.h"

namespace tgfs::process {

// While a lease exists, the kernel sends SIGCONT to its process if this process dies, even by SIGKILL.
// Destruction sends nothing.
class StopLease {
 public:
  static Result<StopLease> create(const Process& process, TimePoint expiry);
  StopLease(StopLease&&) = default;
  StopLease& operator=(StopLease&&) = delete;
  ~StopLease();

  TimePoint get_expiry() const { return expiry_; }
  // Never shortens the lease.
  void extend_to(TimePoint expiry) { expiry_ = std::max(expiry_, expiry); }

 private:
  StopLease(DescriptorPair pipe, TimePoint expiry) : pipe_(std::move(pipe)), expiry_(expiry) {}

  DescriptorPair pipe_;
  TimePoint expiry_;
};

}  // namespace tgfs::process
