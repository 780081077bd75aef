// Monotonic time. Protocol code gets the current time from its Environment, never from a clock.
#pragma once

#include <chrono>
#include <string>

#include "base/common/error.h"

namespace tgfs {

using Clock = std::chrono::steady_clock;
using Duration = Clock::duration;
using TimePoint = Clock::time_point;

inline constexpr TimePoint kNever = TimePoint::max();

// Returns text such as "2.5 s", for messages.
std::string format_duration(Duration duration);

// Parses `500ms`, `2s`, `1.5s`, `3m` or `1h`.
Result<Duration> parse_duration(std::string_view text);

}  // namespace tgfs
