// Converts the expiry of a parent's request to this daemon's clock. The parent echoes a time of that clock,
// so all the time that a request spends in a queue, a socket or a paused process counts against it.
#pragma once

#include <algorithm>
#include <list>

#include "base/common/clock_mapping.h"
#include "protocol/overlay/messages.h"

namespace tgfs {

// One for each link to a parent.
class ParentClock {
 public:
  // A request that awaits a ClockReply.
  struct HeldRequest {
    Request request;  // Without its operation.
    std::string operation;
    TimePoint arrival_time;
  };

  // Returns whether `request` seems to have spent all of `time_limit` on its way, or a quarter of it beyond
  // what the best sample would show. The cause may be an old sample, or none.
  bool needs_sample(const Request& request, Duration time_limit, TimePoint now) {
    const TimePoint send_time(request.send_time);
    mapping_.check_samples(send_time, now);
    return mapping_.convert_time(send_time) <=
           now - std::min(round_trip_time_.value_or(Duration()) + time_limit / 4, time_limit);
  }

  // Returns nothing without a sample.
  std::optional<Duration> convert_expiry(Duration expiry) const {
    const std::optional<TimePoint> time = mapping_.convert_time(TimePoint(expiry));
    return time ? std::optional(time->time_since_epoch()) : std::nullopt;
  }

  void hold_request(Request request, TimePoint now) {
    std::string operation(std::exchange(request.operation, {}));
    held_requests_.push_back({std::move(request), std::move(operation), now});
  }

  // Returns the requests that have arrived before the query of `reply`. No later sample can be better for
  // them.
  std::list<HeldRequest> handle_reply(const ClockReply& reply, TimePoint now) {
    const TimePoint query_time(reply.child_time);
    mapping_.add_sample(TimePoint(reply.parent_time), query_time);
    round_trip_time_ = std::min(round_trip_time_.value_or(Duration::max()), now - query_time);
    std::list<HeldRequest> released;
    while (!held_requests_.empty() && held_requests_.front().arrival_time <= query_time)
      released.splice(released.end(), held_requests_, held_requests_.begin());
    return released;
  }

 private:
  ClockMapping mapping_;
  std::optional<Duration> round_trip_time_;  // The shortest of a query.
  std::list<HeldRequest> held_requests_;
};

}  // namespace tgfs
