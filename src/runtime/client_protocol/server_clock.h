// A client's knowledge of the front end's clock. The client dates each call by that clock, so the time that a
// request spends in a socket, a tunnel or a paused process counts against its timeout.
#pragma once

#include <algorithm>

#include "base/common/clock_mapping.h"

namespace tgfs::client_protocol {

// One for each connection. All times but `server_time` are on the client's clock.
class ServerClock {
 public:
  void set_shared() { is_shared_ = true; }

  // `request_time` precedes the request that the response answers.
  void record_response(TimePoint request_time, TimePoint server_time, TimePoint now) {
    if (mapping_.check_samples(request_time, server_time)) exact_time_.reset();
    mapping_.add_sample(now, server_time);
    last_request_time_ = std::max(last_request_time_, request_time);
    const Duration round_trip_time = std::min<Duration>(now - request_time, std::chrono::hours(1));
    min_round_trip_time_ = std::min(min_round_trip_time_, round_trip_time);
    exact_time_ = std::max(exact_time_, std::optional(now - round_trip_time * ClockMapping::kInverseDrift));
  }

  // Returns a time of the front end's clock that is not after `start_time`. Returns nothing if that would
  // cost the call over an eighth of its `timeout`, and a new round trip could improve it.
  // With `must_wait`, the call would have to await that round trip, and so tolerates its duration too.
  std::optional<TimePoint> convert_start_time(TimePoint start_time, Duration timeout,
                                              bool must_wait = false) const {
    if (is_shared_) return start_time;
    if (!exact_time_) return std::nullopt;
    const Duration max_error =
        timeout / 8 + (must_wait ? std::min(min_round_trip_time_, timeout / 2) : Duration());
    const bool is_precise = (start_time - *exact_time_) / ClockMapping::kInverseDrift <= max_error;
    return is_precise || last_request_time_ >= start_time ? mapping_.convert_time(start_time) : std::nullopt;
  }

 private:
  ClockMapping mapping_;
  // An exact sample of this time would by now have drifted as far as `mapping_` may be off.
  std::optional<TimePoint> exact_time_;
  TimePoint last_request_time_ = TimePoint::min();
  Duration min_round_trip_time_ = Duration::max();
  bool is_shared_ = false;
};

}  // namespace tgfs::client_protocol
