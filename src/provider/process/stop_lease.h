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
  // Each `stop_for` is a holder, so that one tool's `release` does not end another's snapshot.
  void add_holder() { ++holder_count_; }
  // Returns whether a holder remains.
  bool remove_holder() { return --holder_count_ > 0; }

 private:
  StopLease(DescriptorPair pipe, TimePoint expiry) : pipe_(std::move(pipe)), expiry_(expiry) {}

  DescriptorPair pipe_;
  TimePoint expiry_;
  uint64_t holder_count_ = 1;
};

}  // namespace tgfs::process
