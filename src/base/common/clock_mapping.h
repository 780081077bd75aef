// Converts times between two unrelated monotonic clocks, so that a converted expiry never passes later than
// the original. See journal/write-expiry.md.
#pragma once

#include <optional>

#include "base/common/time.h"

namespace tgfs {

class ClockMapping {
 public:
  // Two clocks diverge by at most 1/1000: NTP slews each by at most 500 ppm.
  static constexpr int kInverseDrift = 1000;

  // The target clock showed `target_time` no later than the source clock showed `source_time`.
  void add_sample(TimePoint source_time, TimePoint target_time) {
    if (convert_time(source_time) < target_time) best_sample_ = {source_time, target_time};
  }

  // The source clock showed `source_time` no later than the target clock showed `target_time`. If the samples
  // contradict that, one clock has stopped or stepped, and they are dropped. Returns whether they were.
  bool check_samples(TimePoint source_time, TimePoint target_time) {
    if (convert_time(source_time) <= target_time) return false;
    best_sample_.reset();
    return true;
  }

  // Returns a time that the target clock has reached when the source clock shows `source_time`, or nothing
  // without a sample. It is early by the transit time of the best sample, and by the possible drift since.
  std::optional<TimePoint> convert_time(TimePoint source_time) const {
    if (!best_sample_) return std::nullopt;
    const Duration elapsed_time = source_time - best_sample_->source_time;
    return best_sample_->target_time + elapsed_time - std::chrono::abs(elapsed_time) / kInverseDrift;
  }

 private:
  struct Sample {
    TimePoint source_time;
    TimePoint target_time;
  };

  std::optional<Sample> best_sample_;
};

}  // namespace tgfs
