// Monotonic time. Protocol code gets the current time from its Environment, never from a clock.
#pragma once

#include <chrono>
#include <string>

namespace tgfs {

using Clock = std::chrono::steady_clock;
using Duration = Clock::duration;
using TimePoint = Clock::time_point;

inline constexpr TimePoint kNever = TimePoint::max();

// Returns text such as "2.5 s", for messages.
std::string format_duration(Duration duration);

}  // namespace tgfs
