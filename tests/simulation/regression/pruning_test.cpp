// Opens that ask only the nodes of their ranks.
#include "race_fixture.h"

namespace tgfs::simulation {
namespace {

const GroupSpec kTwoRanks{.file = "stack", .ranks = {2, 4}};
constexpr HostIndex kOtherNode = 13;

class PruningTest : public RaceTest {
 protected:
  PruningTest() : RaceTest({.max_unpruned_node_count = 1}) {}

  void make_job_name_unique() { model_.job_ranks.has_unique_ranks = model_.job_ranks.has_unique_name = true; }
  // The open starts the survey.
  void locate_ranks(const GroupSpec& spec = kTwoRanks) {
    recorder_.close_group(open_group(spec));
    scheduler_.run_for(100ms);
  }
  Undecided get_undecided(const Group& group) {
    return cluster_.get_front_end().get_group_service().get_undecided(group.handle.value());
  }
  // The Checker knows one process for each rank, so this is a claim without a process.
  void add_second_claim() { model_.extra_claims[6] = {{2, {ENOTUNIQ, "rank 2 is ambiguous"}}}; }
};

TEST_F(PruningTest, OpenAsksOnlyTheNodesOfItsRanks) {
  make_job_name_unique();
  locate_ranks();
  pause_daemon(kOtherNode);
  const Operation& open = recorder_.open_group(kTwoRanks);
  EXPECT_LT(get_latency(open), 20ms);
  EXPECT_EQ(get_outcomes(recorder_.read_group(*open.group)), "ok=2-3");
  EXPECT_TRUE(get_undecided(*open.group).empty());
  EXPECT_EQ(get_counter("pruned_opens"), 1);
}

TEST_F(PruningTest, OpenOfAllRanksAsksOnlyTheNodesOfTheJob) {
  make_job_name_unique();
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

TEST_F(PruningTest, SecondClaimIsSeenAtOnce) {
  locate_ranks();
  add_second_claim();
  EXPECT_EQ(get_undecided(open_group(kTwoRanks)).missing_members.names, "2");
}

TEST_F(PruningTest, SecondClaimIsSeenAtOnceByAnOpenForWriting) {
  locate_ranks();
  add_second_claim();
  EXPECT_EQ(get_undecided(open_group({.ranks = {2, 4}})).missing_members.names, "2");
}

TEST_F(PruningTest, SecondClaimIsSeenBehindASilentRelay) {
  locate_ranks();
  cluster_.crash_daemon(cluster_.get_parent_host(kOtherNode), /*should_notify_peers=*/false);
  add_second_claim();
  EXPECT_EQ(get_undecided(open_group(kTwoRanks)).missing_members.names, "2");
}

TEST_F(PruningTest, RestartedNodeIsAsked) {
  locate_ranks();
  restart_daemon(kOtherNode);
  add_second_claim();
  cluster_.wait_until_healthy(5s);
  EXPECT_EQ(get_undecided(open_group(kTwoRanks)).missing_members.names, "2");
}

TEST_F(PruningTest, HungNodeThatMayHaveASecondClaimIsNamed) {
  locate_ranks();
  pause_daemon(kOtherNode);
  EXPECT_EQ(get_undecided(open_group(kTwoRanks)).missing_nodes.names, "sim6");
}

TEST_F(PruningTest, OpenJoinsNoCheckThatHasStarted) {
  locate_ranks();
  pause_daemon(kNode0);  // It prolongs the check of the first open.
  recorder_.open_group({.file = "stack", .ranks = {2, 5}});
  scheduler_.run_for(100ms);
  add_second_claim();
  resume_daemon(kNode0);
  EXPECT_EQ(get_undecided(open_group(kTwoRanks)).missing_members.names, "2");
}

TEST_F(PruningTest, ConcurrentOpensShareTheirChecks) {
  locate_ranks();
  std::vector<const Operation*> opens;
  for (uint32_t rank = 0; rank < 16; ++rank)
    opens.push_back(&recorder_.open_group({.file = "stack", .ranks = {rank, rank + 1}}));
  for (const Operation* open : opens) EXPECT_TRUE(get_undecided(*wait_for_result(*open).group).empty());
  EXPECT_EQ(get_counter("pruned_opens"), 16);
  EXPECT_EQ(get_counter("claim_checks"), 2);
}

// Each claim appears at a random time among concurrent opens, and often beside a paused daemon.
TEST_F(PruningTest, NoCompleteOpenMissesAnEarlierClaim) {
  for (int round = 0; round < 300; ++round) {
    model_.extra_claims.clear();
    cluster_.wait_until_healthy(30s);
    recorder_.close_group(open_group(kTwoRanks));  // It ends the ambiguity of the previous round.
    locate_ranks();
    const HostIndex host = 1 + scheduler_.draw_below(kOtherNode + 1);
    const bool has_pause = scheduler_.draw_percent(50);
    if (has_pause) {
      pause_daemon(host);
      scheduler_.schedule_after(scheduler_.draw_duration(1ms, 2s), [this, host] { resume_daemon(host); });
    }
    const Operation& earlier_open = recorder_.open_group({.file = "stack", .ranks = {2, 5}});
    scheduler_.run_for(scheduler_.draw_duration(10us, 500ms));
    add_second_claim();
    const Undecided undecided = get_undecided(open_group(kTwoRanks));
    ASSERT_EQ(undecided.missing_members.names, "2") << "round " << round;
    wait_for_result(earlier_open);
    scheduler_.run_for(2s);
  }
  EXPECT_GT(get_counter("pruned_opens"), 100);
}

TEST_F(PruningTest, OpensStayPrunedThroughChanges) {
  make_job_name_unique();
  locate_ranks();
  for (uint32_t index = 1; index <= 50; ++index) {
    model_.spawn_process(/*node=*/6 + index % 2, /*rank=*/15);
    scheduler_.run_for(3s);
    recorder_.close_group(open_group(kTwoRanks));
    ASSERT_EQ(get_counter("pruned_opens"), index);
  }
  scheduler_.run_for(100ms);
  pause_daemon(kOtherNode);
  EXPECT_LT(get_latency(recorder_.open_group(kTwoRanks)), 20ms);
}

TEST_F(PruningTest, ReadsOfTheWholeSessionCauseNoSurvey) {
  const uint64_t earlier_count = get_counter("operations");
  locate_ranks({.file = "status"});
  EXPECT_EQ(get_counter("operations") - earlier_count, 1);
}

}  // namespace
}  // namespace tgfs::simulation
