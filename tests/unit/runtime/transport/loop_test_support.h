// Runs an event loop in tests.
#pragma once

#include "runtime/transport/event_loop.h"

namespace tgfs {

// Returns whether `condition` became true before the timeout.
inline bool run_until(EventLoop& loop, const std::function<bool()>& condition,
                      Duration timeout = std::chrono::seconds(20)) {
  const TimePoint deadline = Clock::now() + timeout;
  const auto timer = loop.create_timer([&loop] { loop.stop(); });
  while (!condition()) {
    if (Clock::now() > deadline) return false;
    timer->set_expiry(Clock::now() + std::chrono::milliseconds(1));
    loop.run();
  }
  return true;
}

inline void run_for(EventLoop& loop, Duration duration) {
  run_until(
      loop, [] { return false; }, duration);
}

}  // namespace tgfs
