// How long one read of a process waits for the file systems that hold its code.
#pragma once

#include "base/common/blocking_calls.h"

namespace tgfs::process {

// Halves with each expiry, so that 100 files on a hung file system cost less than 3 s together.
class FileSystemTimeout {
 public:
  template <typename Value>
  std::optional<Value> wait_for_result(const PendingCall<Value>& call) {
    auto result = call.wait_for_result(timeout_);
    if (!result) timeout_ = std::max<Duration>(timeout_ / 2, std::chrono::milliseconds(8));
    return result;
  }

  bool has_expired() const { return timeout_ < kFirstTimeout; }

 private:
  static constexpr Duration kFirstTimeout = std::chrono::seconds(1);

  Duration timeout_ = kFirstTimeout;
};

}  // namespace tgfs::process
