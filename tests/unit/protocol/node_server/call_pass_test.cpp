#include "protocol/node_server/call_pass.h"

#include <gmock/gmock.h>

namespace tgfs {
namespace {

using Round = std::function<NextStep()>;

// StepSystemCalls has function pointers, which cannot capture.
std::function<void(const Round&)> next_round_hook;

void run_round_or_hook(const Round& run_round) {
  if (const auto hook = std::exchange(next_round_hook, nullptr)) return hook(run_round);
  run_round();
}

TEST(CallPassTest, WorkersThatStartTogetherFirstAdvanceTheCallsOfTheirOwnCpus) {
  std::vector<int> stepped_cpus;
  std::list<CallPass::Call> calls;
  for (int cpu = 0; cpu < 4; ++cpu) {
    const auto run_step = [&stepped_cpus, cpu]() -> StepResult {
      stepped_cpus.push_back(cpu);
      return Bytes();
    };
    calls.push_back({.steps = {run_step, {.total_time = std::chrono::milliseconds(1), .cpu = cpu}}});
  }
  CallPass pass(std::move(calls));
  ASSERT_GE(pass.add_workers(), 2U);

  // The worker on CPU 3 starts just before the first round of the worker on CPU 2.
  next_round_hook = [&](const Round& run_first_round) {
    next_round_hook = [&](const Round& run_second_round) {
      run_first_round();
      run_second_round();
    };
    pass.run_worker({[] { return 3; }, run_round_or_hook});
  };
  pass.run_worker({[] { return 2; }, run_round_or_hook});
  EXPECT_THAT(stepped_cpus, testing::ElementsAre(2, 3, 0, 1));
  EXPECT_EQ(pass.take_finished_calls().size(), 4U);
}

}  // namespace
}  // namespace tgfs
