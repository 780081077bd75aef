// Spares the polls for stops a read of /proc, whose cost delays every rank of a job that has no spare core.
#pragma once

#include <algorithm>
#include <limits>
#include <optional>

#include "base/common/time.h"

namespace tgfs::process {

// A stopped process uses no CPU time, so one that has used it at its previous rate, and at least at that of
// one core, was not stopped for more than a tenth of the interval.
class StopPollFilter {
 public:
  // Returns whether the poll at `time` must read the process's state. That holds at least once a second.
  // `cpu_time` is that of the whole process, or nothing if it has exited.
  bool needs_read(TimePoint time, std::optional<Duration> cpu_time) {
    const bool is_first_poll = time_ == TimePoint();
    const auto interval = static_cast<double>(std::max(time - time_, Duration(1)).count());
    const double rate = static_cast<double>((cpu_time.value_or(cpu_time_) - cpu_time_).count()) / interval;
    const bool has_run = rate >= kMinRateRatio * std::max(rate_, 1.0);
    time_ = time;
    cpu_time_ = cpu_time.value_or(cpu_time_);
    rate_ = is_first_poll ? std::numeric_limits<double>::infinity() : rate;
    if (has_run && time < read_time_ + kMaxReadInterval) return false;
    read_time_ = time;
    return true;
  }

 private:
  static constexpr double kMinRateRatio = 0.9;
  static constexpr Duration kMaxReadInterval = std::chrono::seconds(1);

  TimePoint time_;
  TimePoint read_time_;
  Duration cpu_time_{};
  double rate_ = std::numeric_limits<double>::infinity();  // In cores. Infinite while it is unknown.
};

}  // namespace tgfs::process
