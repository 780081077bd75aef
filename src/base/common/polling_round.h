// Waiting for tasks that advance in steps, so that one thread can serve many of them.
#pragma once

#include <cstdint>
#include <functional>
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

  // Sleeps until `end_time`, or until `end_polling_rounds` has been called since the
  // construction.
  void wait_until(TimePoint end_time) const;

 private:
  uint32_t generation_;
};

// Called by another thread once a task can advance.
void end_polling_rounds();

// The system calls of a thread that runs steps. The defaults make none, as in a simulation.
struct StepSystemCalls {
  int (*get_cpu)() = [] { return -1; };
  // Calls `run_round`, and waits for the step that it returns.
  void (*run_and_wait)(const std::function<NextStep()>& run_round) = [](const auto& run_round) {
    run_round();
  };
};

// Calls `run_round`, and waits for the step that it returns. Returns whether there is one.
template <typename Function>
bool run_and_wait(const Function& run_round) {
  const PollingRound round;
  const NextStep next_step = run_round();
  if (next_step) round.wait_until(*next_step);
  return next_step.has_value();
}

// Calls `run_step`, which returns a NextStep, until its task has finished.
template <typename Function>
void run_steps(Function run_step) {
  while (run_and_wait(std::ref(run_step))) {
  }
}

}  // namespace tgfs
