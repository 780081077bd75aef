#include "tgfs/stacks/watch_outcome.h"

#include <gtest/gtest.h>

namespace tgfs::stacks {
namespace {

const RunResult kSuccess{.has_succeeded = true, .has_opened_events = true};
const RunResult kFailure{.has_failed = true, .has_opened_events = true};
const RunResult kTermination{.has_opened_events = true};
const RunResult kLoss{.has_succeeded = true, .has_opened_events = true, .lost_ranks = "1"};
const RunResult kOutage{.has_opened_events = true, .unreachable_ranks = "2-3"};
const RunResult kFailedOpen{.was_unreachable = true};

int compute_status(const std::vector<std::pair<std::string, RunResult>>& runs,
                   bool has_scheduler_ended_nodes = false) {
  WatchOutcome outcome;
  for (const auto& [job, run] : runs) outcome.add_run(job, run);
  return outcome.has_failed(has_scheduler_ended_nodes)
      .map([](bool has_failed) { return has_failed ? 6 : 0; })
      .value_or(1);
}

TEST(WatchOutcomeTest, OnlyAnotherJobOrAttemptReplacesAFailure) {
  EXPECT_EQ(compute_status({{"7.0", kFailure}, {"7.1", kSuccess}}), 0);
  EXPECT_EQ(compute_status({{"torch-a-1", kFailure}, {"torch-a-1", kSuccess}}), 0);
  EXPECT_EQ(compute_status({{"7.0", kFailure}, {"7.0", kSuccess}}), 6);
  EXPECT_EQ(compute_status({{"7.0", kFailure}, {"7.1", kTermination}}), 6);
}

TEST(WatchOutcomeTest, NoGapGivesSuccess) {
  for (const RunResult& gap : {kLoss, kOutage, kFailedOpen}) {
    EXPECT_EQ(compute_status({{"7.0", gap}, {"7.1", kSuccess}}), 1);
    EXPECT_EQ(compute_status({{"7.0", gap}, {"7.1", kFailure}}), 6);
  }
  EXPECT_EQ(compute_status({{"7.0", kFailedOpen}, {"7.0", kSuccess}, {"7.0", kFailedOpen}}), 0);
}

TEST(WatchOutcomeTest, SchedulerExcusesOnlyTheNodesThatItHasEnded) {
  EXPECT_EQ(compute_status({{"7.0", kOutage}}, true), 0);
  EXPECT_EQ(compute_status({{"7.0", kLoss}}, true), 1);
}

}  // namespace
}  // namespace tgfs::stacks
