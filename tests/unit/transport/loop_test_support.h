// Runs an event loop in tests.
#pragma once

#include "transport/event_loop.h"

namespace tgfs {

// Returns whether `condition` became true before the timeout.
inline bool run_until(EventLoop& loop, const std::function<bool()>& condition,
                      Duration timeout = std::chrono::seconds(20)) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  const auto timer = loop.create_timer([&loop] { loop.stop(); });
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    timer->set_expiry(std::chrono::steady_clock::now() + std::chrono::milliseconds(1));
    loop.run();
  }
  return true;
}

inline void run_for(EventLoop& loop, Duration duration) {
  run_until(
      loop, [] { return false; }, duration);
}

}  // namespace tgfs
