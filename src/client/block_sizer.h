// Chooses the sizes of consecutive reads of a real file, so that each fits into its timeout on a slow link.
#pragma once

#include <algorithm>

#include "base/common/file_version.h"
#include "base/common/time.h"

namespace tgfs {

class BlockSizer {
 public:
  explicit BlockSizer(size_t max_size) : max_size_(max_size) {}

  size_t get_size() const { return size_; }

  // Returns false if `received_size` shows the end of the file. A growing log may never give an empty read.
  bool finish_read(size_t received_size) {
    if (received_size < std::min<size_t>(size_, kMinPartialFetchBytes)) return false;
    const TimePoint now = Clock::now();
    const Duration duration = now - std::exchange(start_time_, now);
    if (duration < kTargetDuration / 2) size_ = std::min(2 * size_, max_size_);
    if (duration > kTargetDuration) size_ = std::max(size_ / 2, kMinSize);
    return true;
  }

 private:
  static constexpr size_t kMinSize = size_t{128} << 10;
  static constexpr Duration kTargetDuration = std::chrono::seconds(1);

  const size_t max_size_;
  size_t size_ = kMinSize;
  TimePoint start_time_ = Clock::now();
};

}  // namespace tgfs
