#include "tgfs/stacks/end_detector.h"

#include <gmock/gmock.h>

#include <map>

#include "base/common/lines.h"

namespace tgfs::stacks {
namespace {

using enum SlurmRun::State;

struct Scenario {
  std::string name;
  // One round every 10 s. Each round is a state of Slurm and flags, as `parse_absence` defines them.
  std::string rounds;
  std::string expected_result;  // Of the last round: `continues`, `ended`, or a part of the error message.
};

RankAbsence parse_absence(std::string_view round) {
  const auto has_word = [&](std::string_view word) {
    return std::ranges::count(split_fields(round, ' '), word) > 0;
  };
  RankAbsence absence{.has_seen_job = !has_word("unseen"),
                      .may_have_ranks = has_word("silent") || has_word("restarting"),
                      .has_node_response = !has_word("silent"),
                      .awaits_later_steps = has_word("all_steps")};
  if (has_word("removed")) absence.visibility = make_error(EIO, "node removed");
  static const std::map<std::string, SlurmRun> runs = {
      {"unknown", {"7", kUnknown}},      {"pending", {"7", kPending}},     {"run_1", {"7", kRunning, "100"}},
      {"run_2", {"7", kRunning, "200"}}, {"suspended", {"7", kSuspended}}, {"completing", {"7", kChanging}},
      {"completed", {"7", kEnded}}};
  for (const auto& [word, run] : runs) {
    if (has_word(word)) absence.slurm_run = run;
  }
  return absence;
}

std::string repeat_round(std::string_view round, size_t count) {
  return fmt::to_string(fmt::join(std::vector(count, round), ";"));
}

class EndDetectorTest : public testing::TestWithParam<Scenario> {};

TEST_P(EndDetectorTest, GivesItsResultInTheLastRound) {
  EndDetector detector(std::chrono::seconds(5));
  TimePoint now;
  std::string result = "continues";
  for (const std::string_view round : split_fields(GetParam().rounds, ';')) {
    ASSERT_EQ(result, "continues") << "before the round " << round;
    now += std::chrono::seconds(10);
    const RankAbsence absence = parse_absence(round);
    if (round.starts_with("present")) {
      detector.add_presence();
      if (absence.slurm_run) detector.add_slurm_run(*absence.slurm_run);
      continue;
    }
    const Result<bool> has_ended = detector.add_absence(now, absence);
    result = !has_ended ? has_ended.error().message : *has_ended ? "ended" : "continues";
  }
  EXPECT_THAT(result, testing::HasSubstr(GetParam().expected_result));
}

INSTANTIATE_TEST_SUITE_P(
    Scenarios, EndDetectorTest,
    testing::Values(
        Scenario{"JobHasNotStarted", repeat_round("unseen", 20), "continues"},
        Scenario{"RanksExit", "present;exited", "ended"},
        Scenario{"SilentNodeIsNoEnd", "present;" + repeat_round("silent", 20), "continues"},
        Scenario{"LauncherRestartsRanks", "present;restarting;restarting;present;exited", "ended"},
        Scenario{"RemovalOfNodeIsNoEnd", "present;silent;removed", "node removed"},
        Scenario{"RemovalOfNodeEndsWatchOfAllSteps", "present run_1;removed all_steps run_1", "node removed"},
        Scenario{"RemovedNodeOfEndedSlurmJob", "present run_1;removed completing;removed completed", "ended"},
        Scenario{"NamedStepEnds", "present run_1;run_1", "ended"},
        Scenario{"EndOfStepIsNoEndOfSlurmJob",
                 "present run_1;" + repeat_round("all_steps run_1", 20) + ";present;all_steps completed",
                 "ended"},
        Scenario{"SuspensionBetweenSteps", "present run_1;all_steps suspended;all_steps run_1", "continues"},
        Scenario{"SlurmJobEndsWithItsNodeServers", "present run_1;silent completing;silent completed",
                 "ended"},
        Scenario{"SlurmJobEndsBeforeItsRanksStart", "unseen run_1;unseen silent completed", "ended"},
        Scenario{"NodeServersOutliveSlurmJobWithoutRanks",
                 "unseen all_steps run_1;unseen all_steps completed", "ended"},
        Scenario{"SlurmJobHasNotStarted", "unseen pending;unseen pending;unseen run_1;present;run_1",
                 "ended"},
        Scenario{"RequeueBeforeRanksStart", "unseen run_1;unseen pending", "was requeued"},
        Scenario{"RequeueEndsRanks", "present run_1;completing;pending", "was requeued"},
        Scenario{"RequeueEndsNodeServers", "present run_1;silent completing;silent pending", "was requeued"},
        Scenario{"RequeuedJobRunsAgain", "present run_1;completing;run_2", "was requeued"},
        Scenario{"RequeueOfJobFirstSeenSuspended", "present suspended;completing;pending", "was requeued"},
        Scenario{"RequeueAfterFailedFirstQuery", "present unknown;completing;pending", "was requeued"},
        Scenario{"RequeueBetweenFirstTwoQueries", "present unknown;pending", "was requeued"},
        Scenario{"RequeueWhileSlurmIsUnreachable", "present run_1;unknown;unknown;pending", "was requeued"},
        Scenario{"LongCompletionIsAwaited", "present run_1;" + repeat_round("completing", 20) + ";completed",
                 "ended"},
        Scenario{"SlurmStaysUnreachable", "present run_1;" + repeat_round("unknown", 8),
                 "Slurm has not given"},
        Scenario{"HostWithoutSlurmClient", "present unknown;unknown", "ended"},
        Scenario{"AllStepsNeedSlurm", "present unknown;" + repeat_round("all_steps unknown", 8),
                 "Slurm has not given"},
        Scenario{"NodeServersAreLost", "present run_1;" + repeat_round("silent run_1", 4), "no node server"},
        Scenario{"ResponseRestartsNodeTimeout",
                 "silent run_1;silent run_1;silent run_1;present;silent run_1;silent run_1", "continues"},
        Scenario{"NodeServersOfSuspendedJobAreSilent",
                 "present run_1;" + repeat_round("silent suspended", 20) + ";silent run_1", "continues"}),
    [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace tgfs::stacks
