// Opens that ask only the nodes of their ranks.
#include "protocol/front_end/job_locator.h"
#include "race_fixture.h"

namespace tgfs::simulation {
namespace {

const GroupSpec kTwoRanks{.file = "stack", .ranks = {2, 4}};
constexpr HostIndex kOtherNode = 13;

class PruningTest : public RaceTest {
 protected:
  PruningTest() : RaceTest({.max_unpruned_node_count = 1}) { model_.job_ranks.has_unique_ranks = true; }

  // The first open starts the survey, and the second one locates the ranks.
  void locate_ranks(const GroupSpec& spec = kTwoRanks) {
    for (int index = 0; index < 2; ++index) {
      recorder_.close_group(open_group(spec));
      scheduler_.run_for(100ms);
    }
  }
  Undecided get_undecided(const Group& group) {
    return cluster_.get_front_end().get_group_service().get_undecided(group.handle.value());
  }
  // The Checker knows one process for each rank, so this is a claim without a process.
  void add_second_claim() { model_.extra_claims[6] = {{2, {ENOTUNIQ, "rank 2 is ambiguous"}}}; }
};

TEST_F(PruningTest, OpenAsksOnlyTheNodesOfItsRanks) {
  locate_ranks();
  pause_daemon(kOtherNode);
  const Operation& open = recorder_.open_group(kTwoRanks);
  EXPECT_LT(get_latency(open), 20ms);
  EXPECT_EQ(get_outcomes(recorder_.read_group(*open.group)), "ok=2-3");
  EXPECT_TRUE(get_undecided(*open.group).empty());
  EXPECT_EQ(get_counter("pruned_opens"), 1);
}

TEST_F(PruningTest, OpenOfAllRanksAsksOnlyTheNodesOfTheJob) {
  for (uint32_t rank = 4; rank < 16; ++rank) model_.spawn_process(rank % 2, rank);
  locate_ranks({.file = "stack"});
  pause_daemon(kOtherNode);
  EXPECT_LT(get_latency(recorder_.open_group({.file = "stack"})), 20ms);
}

TEST_F(PruningTest, RankThatHasMovedIsFoundAtOnce) {
  locate_ranks();
  model_.spawn_process(/*node=*/7, /*rank=*/3);
  Group& group = open_group(kTwoRanks);
  EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=2-3");
  EXPECT_TRUE(get_undecided(group).empty());
  EXPECT_EQ(get_counter("pruned_opens"), 0);
}

TEST_F(PruningTest, RankIsFoundElsewhereWhileItsFormerNodeHangs) {
  locate_ranks();
  pause_daemon(kNode1);
  for (const uint32_t rank : {2, 3}) model_.spawn_process(/*node=*/7, rank);
  EXPECT_EQ(get_outcomes(recorder_.read_group(open_group(kTwoRanks))), "ok=2-3");
}

TEST_F(PruningTest, FailedNodeIsNamedAlthoughItHasNoSelectedRank) {
  locate_ranks();
  cluster_.crash_daemon(kOtherNode);
  scheduler_.run_for(1s);
  EXPECT_EQ(get_undecided(open_group(kTwoRanks)).missing_nodes.names, "sim6");
  EXPECT_EQ(get_counter("pruned_opens"), 1);
}

TEST_F(PruningTest, SecondClaimIsSeenAtOnceUnlessTheLauncherExcludesIt) {
  model_.job_ranks.has_unique_ranks = false;
  locate_ranks();
  recorder_.close_group(open_group(kTwoRanks));
  add_second_claim();
  EXPECT_EQ(get_undecided(open_group(kTwoRanks)).missing_members.names, "2");
}

TEST_F(PruningTest, SecondClaimDespiteTheLauncherIsSeenByWritesAtOnceAndByReadsAfterTheLease) {
  locate_ranks();
  add_second_claim();
  const TimePoint claim_time = scheduler_.get_time();
  while (get_undecided(open_group(kTwoRanks)).empty()) {
    ASSERT_LT(scheduler_.get_time() - claim_time, kLocationLease);
    scheduler_.run_for(500ms);
  }
  model_.extra_claims.clear();
  scheduler_.run_for(2 * kLocationLease);
  locate_ranks();
  add_second_claim();
  EXPECT_EQ(get_undecided(open_group({.ranks = {2, 4}})).missing_members.names, "2");
  EXPECT_EQ(get_undecided(open_group(kTwoRanks)).missing_members.names, "2");
}

TEST_F(PruningTest, ReadsOfTheWholeSessionCauseNoSurvey) {
  const uint64_t earlier_count = get_counter("operations");
  locate_ranks({.file = "status"});
  EXPECT_EQ(get_counter("operations") - earlier_count, 2);
}

}  // namespace
}  // namespace tgfs::simulation
