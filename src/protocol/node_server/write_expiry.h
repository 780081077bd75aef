// The time from which no part of one write starts on this node. Worker threads check it.
#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "base/common/environment.h"

namespace tgfs {

// Destroying it expires the write.
class WriteExpiry {
 public:
  WriteExpiry() = default;
  WriteExpiry(const WriteExpiry&) = delete;
  WriteExpiry& operator=(const WriteExpiry&) = delete;
  ~WriteExpiry() { *time_ = TimePoint::min(); }

  void extend_to(TimePoint time) { *time_ = std::max(time_->load(), time); }

  // Returns a value for WriteRequest::has_expired. `environment` outlives this object.
  std::function<bool()> make_check(Environment& environment) const {
    return [time = time_, &environment] {
      const TimePoint expiry = *time;
      return expiry == TimePoint::min() || environment.get_time() >= expiry;
    };
  }

 private:
  std::shared_ptr<std::atomic<TimePoint>> time_ = std::make_shared<std::atomic<TimePoint>>(TimePoint::min());
};

}  // namespace tgfs
