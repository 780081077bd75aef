#include "tgfs/stacks/failure_tracker.h"

#include <gtest/gtest.h>

#include <vector>

namespace tgfs::stacks {
namespace {

RankEvent make_event(std::string kind, std::string detail, double time) {
  return {.kind = std::move(kind), .detail = std::move(detail), .first_time = time};
}

std::string describe_failure(const std::vector<RankEvent>& events) {
  FailureTracker tracker;
  for (const RankEvent& event : events) tracker.add_event(event);
  const auto failure = tracker.get_failure();
  return failure ? describe_event(*failure) : "none";
}

TEST(FailureTrackerTest, SuccessStopsAndUnknownStatusesAreNoFailures) {
  EXPECT_EQ(describe_failure({make_event("exited", "0", 1), make_event("exited", "", 1),
                              make_event("stopped", "", 1), make_event("breakpoint", "solve", 1)}),
            "none");
}

TEST(FailureTrackerTest, EarliestFailureCountsInAnyOrderOfArrival) {
  EXPECT_EQ(describe_failure({make_event("killed", "SIGKILL", 3), make_event("killed", "SIGTERM", 2),
                              make_event("exited", "1", 1)}),
            "exited with status 1");
}

TEST(FailureTrackerTest, KillAfterATerminationIsNoFailure) {
  EXPECT_EQ(describe_failure({make_event("killed", "SIGTERM", 1), make_event("killed", "SIGKILL", 2)}),
            "none");
  EXPECT_EQ(describe_failure({make_event("exited", "143", 1), make_event("exited", "1", 2)}), "none");
}

TEST(FailureTrackerTest, FaultIsAFailureEvenIfItsHostsClockIsAhead) {
  EXPECT_EQ(describe_failure({make_event("killed", "SIGTERM", 1), make_event("killed", "SIGSEGV", 2)}),
            "was killed by SIGSEGV");
  EXPECT_EQ(describe_failure({make_event("killed", "SIGTERM", 1), make_event("crash", "MPI_Abort", 2)}),
            "called MPI_Abort");
}

RankEvent make_end(const std::string& members, const std::string& detail, double time,
                   uint64_t result_index) {
  return {detail.starts_with("SIG") ? "killed" : "exited",
          detail,
          members,
          members.substr(0, 1),
          time,
          result_index};
}

RankEvent find_failure(const std::vector<RankEvent>& events) {
  FailureTracker tracker;
  for (const RankEvent& event : events) tracker.add_event(event);
  return tracker.get_failure().value_or(RankEvent{.members = "none"});
}

TEST(FailureTrackerTest, OnlyEvidenceOrdersTwoEnds) {
  EXPECT_EQ(find_failure({make_end("0", "SIGTERM", 2, 1), make_end("1", "SIGKILL", 1, 2)}).members, "none");
  EXPECT_EQ(find_failure({make_end("0-2", "SIGTERM", 1, 1), make_end("3", "1", 1.0001, 1)}).members, "3");
  EXPECT_EQ(find_failure({make_end("1", "SIGKILL", 1, 1), make_end("3", "SIGSEGV", 2, 2)}).members, "3");
}

TEST(FailureTrackerTest, UnorderedCandidatesAreAllNamed) {
  const RankEvent kills =
      find_failure({make_end("1", "SIGKILL", 1, 1), make_end("2-3", "SIGKILL", 1.001, 2)});
  EXPECT_EQ(kills.members, "1,2-3");
  EXPECT_EQ(kills.first_member, "");
  EXPECT_EQ(find_failure({make_end("1", "SIGKILL", 1, 1), make_end("0", "1", 1.1, 2)}).remark,
            "rank 1 was killed by SIGKILL, and the order is unknown");
}

}  // namespace
}  // namespace tgfs::stacks
