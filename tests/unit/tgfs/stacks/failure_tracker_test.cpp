#include "tgfs/stacks/failure_tracker.h"

#include <gtest/gtest.h>

#include <random>

#include "tgfs/stacks/crash_report.h"

namespace tgfs::stacks {
namespace {

// `host` is empty if no kernel has ordered the members.
RankEvent make_end(const std::string& members, const std::string& detail, double time = 0,
                   const std::string& host = "") {
  return {detail.starts_with("SIG") ? "killed" : "exited",
          detail,
          members,
          members.substr(0, 1),
          time,
          host,
          !host.empty()};
}

// `live_ranks` are seen alive between the two lists.
std::string describe_failure(const std::vector<RankEvent>& events, const std::string& live_ranks = "",
                             const std::vector<RankEvent>& later_events = {}) {
  RankNames names;
  FailureTracker tracker(names);
  for (const RankEvent& event : events) tracker.add_event(event);
  tracker.add_live_ranks(names.parse_set(live_ranks));
  for (const RankEvent& event : later_events) tracker.add_event(event);
  const auto failure = tracker.get_failure();
  return failure ? format_failure(*failure) : "none";
}

TEST(FailureTrackerTest, SuccessStopsAndUnknownStatusesAreNoFailures) {
  EXPECT_EQ(describe_failure(
                {make_end("0", "0"), make_end("1", ""), {"stopped", "", "2"}, {"breakpoint", "solve", "3"}}),
            "none");
}

TEST(FailureTrackerTest, EarliestFailureCountsInAnyOrderOfArrival) {
  EXPECT_EQ(describe_failure({make_end("0", "SIGKILL", 3, "a"), make_end("1", "SIGTERM", 2, "a"),
                              make_end("2-3", "1", 1, "a")}),
            "rank 2 on a exited with status 1, as the first of 2-3");
}

TEST(FailureTrackerTest, EndAfterATerminationIsNoFailure) {
  EXPECT_EQ(describe_failure({make_end("1", "SIGKILL", 1.000001, "a"), make_end("0", "SIGTERM", 1, "a")}),
            "none");
  EXPECT_EQ(describe_failure({make_end("0", "143", 2, "a")}, "1", {make_end("1", "1", 1, "b")}), "none");
}

TEST(FailureTrackerTest, FaultIsAFailureInAnyOrder) {
  EXPECT_EQ(describe_failure({make_end("0", "SIGTERM")}, "1", {make_end("1", "SIGSEGV")}),
            "rank 1 was killed by SIGSEGV");
  EXPECT_EQ(describe_failure({make_end("0", "SIGTERM")}, "1", {{"crash", "MPI_Abort", "1", "1"}}),
            "rank 1 called MPI_Abort");
  EXPECT_EQ(describe_failure({make_end("0", "SIGKILL")}, "1-2", {make_end("1-2", "SIGSEGV")}),
            "rank 1 was killed by SIGSEGV, as one of 1-2");
}

TEST(FailureTrackerTest, NeitherClocksNorArrivalOrderTwoHosts) {
  EXPECT_EQ(describe_failure({make_end("0", "SIGTERM", 1, "a")}, "2", {make_end("1", "3", 9, "b")}),
            "rank 1 on b exited with status 3; rank 0 was killed by SIGTERM, and the order is unknown");
  EXPECT_EQ(describe_failure({make_end("0", "1", 1, "a")}, "2", {make_end("1-2", "1", 9)}),
            "ranks 0-1 exited with status 1; their order is unknown");
}

TEST(FailureTrackerTest, UnorderedCandidatesAreAllNamed) {
  EXPECT_EQ(describe_failure({make_end("1", "SIGKILL", 1, "a")}, "2-3", {make_end("2-3", "SIGKILL", 2, "a")}),
            "ranks 1-3 were killed by SIGKILL; their order is unknown");
  EXPECT_EQ(describe_failure({make_end("1", "SIGKILL")}, "0", {make_end("0", "1")}),
            "rank 0 exited with status 1; rank 1 was killed by SIGKILL, and the order is unknown");
}

TEST(FailureTrackerTest, SilentRanksAreCandidatesAndRemovedStatusesAreNot) {
  RankNames names;
  FailureTracker tracker(names);
  tracker.add_event(make_end("0-1", "1"));
  tracker.add_live_ranks(names.parse_set("2"));
  tracker.remove_exit_statuses(names.parse_set("0"));
  EXPECT_EQ(format_failure(tracker.get_failure(names.parse_set("4-7")).value()),
            "rank 1 exited with status 1; ranks 4-7 did not answer, and may have ended first");
  tracker.remove_exit_statuses(names.parse_set("1"));
  EXPECT_FALSE(tracker.has_abnormal_end());
  EXPECT_TRUE(tracker.get_late_ranks().empty());
}

TEST(FailureTrackerTest, TerminatedCommandExcusesNoFailureOfTheProgram) {
  RankNames names;
  FailureTracker tracker(names);
  tracker.add_event(make_end("0", "SIGTERM", 1, "a"));
  tracker.remove_exit_statuses(names.parse_set("0"));
  tracker.add_event(make_end("1", "3", 2, "a"));
  EXPECT_EQ(format_failure(tracker.get_failure().value()), "rank 1 on a exited with status 3");
}

// Rank R is the R-th to end. The hosts have unrelated clocks, and their events arrive with any delays.
TEST(FailureTrackerTest, TrueFirstFailureIsAlwaysNamed) {
  constexpr int kRankCount = 6;
  constexpr std::array kLaterDetails{"1", "2", "SIGTERM", "SIGKILL", "0"};
  for (uint32_t seed = 0; seed < 5000; ++seed) {
    std::mt19937 random(seed);
    const std::array<double, 3> offsets{10, static_cast<double>(random() % 20),
                                        static_cast<double>(random() % 20)};
    std::vector<RankEvent> events;
    for (int rank = 0; rank < kRankCount; ++rank) {
      const size_t host = random() % offsets.size();
      events.push_back(make_end(std::to_string(rank),
                                rank == 0 ? "1" : kLaterDetails.at(random() % kLaterDetails.size()),
                                rank + offsets.at(host), std::string(1, static_cast<char>('a' + host))));
    }
    // The ranks from `end_count` on are alive after the first `early_count` arrivals.
    const size_t end_count = 1 + random() % kRankCount;
    const size_t early_count = 1 + random() % end_count;
    std::shuffle(events.begin(), events.begin() + static_cast<ptrdiff_t>(end_count), random);
    const auto middle = events.begin() + static_cast<ptrdiff_t>(early_count);
    std::shuffle(middle, events.end(), random);
    const std::string text = describe_failure(
        {events.begin(), middle}, RankNames().format_set(RangeSet::from_range(end_count, kRankCount)),
        {middle, events.end()});
    SCOPED_TRACE(fmt::format("seed {}: {}", seed, text));
    ASSERT_TRUE(text.find("rank 0 ") != std::string::npos || text.find("ranks 0") != std::string::npos);
    ASSERT_TRUE(end_count > 1 || (text.starts_with("rank 0 ") && text.ends_with("status 1")));
  }
}

}  // namespace
}  // namespace tgfs::stacks
