// Waiting for a change of a process's state, for which the kernel notifies only the process's parent.
#pragma once

#include <algorithm>
#include <thread>

#include "base/common/time.h"

namespace tgfs::process {

// Polls with exponential backoff, so that many waiting threads leave the CPU to the awaited processes.
// Returns whether `is_done` returned true within `timeout`.
template <typename Predicate>
bool wait_until(Duration timeout, Predicate is_done) {
  const TimePoint deadline = Clock::now() + timeout;
  for (Duration delay = std::chrono::microseconds(20); !is_done();) {
    if (Clock::now() >= deadline) return false;
    std::this_thread::sleep_until(std::min(deadline, Clock::now() + delay));
    delay = std::min<Duration>(2 * delay, std::chrono::milliseconds(100));
  }
  return true;
}

}  // namespace tgfs::process
