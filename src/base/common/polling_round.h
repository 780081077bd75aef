// Waiting for tasks that advance in steps, so that one thread can serve many of them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/common/time.h"

namespace tgfs {

// When a task needs its next step. Empty if the task has finished. An earlier step is harmless.
using NextStep = std::optional<TimePoint>;
inline constexpr TimePoint kImmediately{};

// Create it before the first step of a round.
class PollingRound {
 public:
  PollingRound();

  void add_next_step(TimePoint time) { end_time_ = std::min(end_time_, time); }
  // Sleeps until the earliest added time, or until `end_polling_rounds` has been called since the
  // construction.
  void wait_for_end() const;

 private:
  uint32_t generation_;
  TimePoint end_time_ = kNever;
};

// Called by another thread once a task can advance.
void end_polling_rounds();

// Calls `run_step`, which returns a NextStep, until its task has finished.
template <typename Function>
void run_steps(Function run_step) {
  for (;;) {
    PollingRound round;
    const NextStep next_step = run_step();
    if (!next_step) return;
    round.add_next_step(*next_step);
    round.wait_for_end();
  }
}

}  // namespace tgfs
