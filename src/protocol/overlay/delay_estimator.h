// Estimates for how long a parent's message has waited in queues, or for a daemon that was paused.
#pragma once

#include <algorithm>
#include <utility>

#include "base/common/time.h"

namespace tgfs {

// The two clocks are unrelated. Their smallest recent difference is that of a message which did not wait.
class DelayEstimator {
 public:
  // Returns the delay of a message that the parent sent at `send_time` of its own clock.
  Duration record_message(Duration send_time, TimePoint now) {
    constexpr Duration kPeriod = std::chrono::seconds(1);
    const Duration offset = now.time_since_epoch() - send_time;
    // Periods end only at a message, so the estimate survives a pause. It forgets a step of either clock.
    if (now >= period_end_) {
      previous_offset_ = std::exchange(offset_, offset);
      period_end_ = now + kPeriod;
    }
    offset_ = std::min(offset_, offset);
    return offset - std::min(offset_, previous_offset_);
  }

 private:
  Duration offset_ = Duration::max();  // The minimum of the current period.
  Duration previous_offset_ = Duration::max();
  TimePoint period_end_ = TimePoint::min();
};

}  // namespace tgfs
