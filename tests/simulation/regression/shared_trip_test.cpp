// Equal opens and reads of several clients that share a trip.
#include <gmock/gmock.h>

#include "race_fixture.h"

namespace tgfs::simulation {
namespace {

const GroupSpec kStackSpec{.file = "stack"};

class SharedTripTest : public RaceTest {
 protected:
  size_t count_samples() { return get_process(5).reads.size(); }

  std::pair<Group&, Group&> open_together(const GroupSpec& spec = kStackSpec) {
    const Operation& first = recorder_.open_group(spec);
    Group& second = open_group(spec);
    return {*wait_for_result(first).group, second};
  }
};

TEST_F(SharedTripTest, SimultaneousOpensAndReadsSampleOnce) {
  const auto [first, second] = open_together();
  for (size_t sample_count = 1; sample_count <= 2; ++sample_count) {
    const Operation& read = recorder_.read_group(first);
    EXPECT_EQ(get_outcomes(recorder_.read_group(second)), "ok=0-15");
    EXPECT_EQ(get_outcomes(read), "ok=0-15");
    EXPECT_EQ(count_samples(), sample_count);
  }
}

TEST_F(SharedTripTest, OpensDuringATripShareTheNextOne) {
  const Operation& running = recorder_.open_group(kStackSpec);
  ASSERT_TRUE(scheduler_.run_until([&] { return count_samples() == 1; }, 1s));
  ASSERT_FALSE(running.has_returned());
  model_.end_process(4);
  const auto [first, second] = open_together();
  EXPECT_TRUE(running.group->members.contains("4"));
  EXPECT_FALSE(first.members.contains("4"));
  EXPECT_EQ(second.members, first.members);
  EXPECT_EQ(count_samples(), 2);
}

TEST_F(SharedTripTest, CloseOfOneSharerLeavesTheOtherItsMembers) {
  const auto [first, second] = open_together();
  recorder_.close_group(first);
  EXPECT_EQ(get_outcomes(recorder_.read_group(second)), "ok=0-15");
  scheduler_.run_for(5s);
  EXPECT_EQ(get_outcomes(recorder_.read_group(second)), "ok=0-15");
  recorder_.close_group(second);
  EXPECT_TRUE(scheduler_.run_until([&] { return model_.get_pin_count() == 0; }, 1min));
}

TEST_F(SharedTripTest, ShortTimeoutDoesNotCutAnotherClientsRead) {
  get_process(0).delay = 1s;
  const Operation& short_open =
      recorder_.open_group({.file = "stack", .timeout = 400ms, .is_read_at_open = true});
  const Operation& read = recorder_.read_group(open_group({.file = "stack", .is_read_at_open = true}));
  EXPECT_EQ(get_outcomes(recorder_.read_group(*wait_for_result(short_open).group)), "ok=1-15 timed_out=0");
  EXPECT_EQ(get_outcomes(read), "ok=0-15");
}

TEST_F(SharedTripTest, SharerDoesNotWaitForAnothersSlowRead) {
  const auto [first, second] = open_together();
  scheduler_.run_for(1s);
  get_process(0).delay = 2s;
  const Operation& slow_read = recorder_.read_group(first);
  scheduler_.run_for(100ms);
  recorder_.read_group(second);
  scheduler_.run_for(300ms);
  EXPECT_FALSE(slow_read.has_returned());
  EXPECT_EQ(count_samples(), 3);
}

TEST_F(SharedTripTest, SharerThatReadsAfterAWriteGetsANewSample) {
  Group& control = open_group();
  const auto [first, second] = open_together();
  get_outcomes(recorder_.read_group(first));
  recorder_.write_group(control);
  EXPECT_EQ(get_outcomes(recorder_.read_group(second)), "ok=0-15");
  EXPECT_EQ(count_samples(), 2);
}

TEST_F(SharedTripTest, ReadsOfANamedGroupShareNoTripAcrossAWrite) {
  Group& parent = open_group({.file = ""});
  Group& control = recorder_.open_subgroup(parent, {});
  const auto read_stacks = [&]() -> const Operation& {
    return recorder_.read_group(recorder_.open_subgroup(parent, kStackSpec));
  };
  read_stacks();
  read_stacks();
  recorder_.write_group(control);
  read_stacks();
  EXPECT_EQ(get_outcomes(read_stacks()), "ok=0-15");
  EXPECT_EQ(count_samples(), 2);
}

TEST_F(SharedTripTest, SubgroupsWithOtherMembersShareNothing) {
  Group& parent = open_group({.file = ""});
  const Operation& low =
      recorder_.read_group(recorder_.open_subgroup(parent, {.file = "stack", .ranks = {0, 4}}));
  const Operation& high =
      recorder_.read_group(recorder_.open_subgroup(parent, {.file = "stack", .ranks = {4, 8}}));
  EXPECT_EQ(get_outcomes(low), "ok=0-3");
  EXPECT_EQ(get_outcomes(high), "ok=4-7");
}

// Any node may have a second claimant of a rank, however recently all ranks were opened.
TEST(OpenTest, OpenOfOneRankAwaitsEveryNodeOfALargeSession) {
  Scheduler scheduler(/*seed=*/1, /*is_tracing=*/false);
  Cluster cluster(scheduler, {.model = {.node_count = 70, .rank_count = 70}, .relay_count = 9, .fan_out = 8});
  Recorder recorder(scheduler, cluster);
  cluster.launch();
  recorder.open_group(kStackSpec);
  scheduler.run_for(1s);
  cluster.get_daemon(cluster.get_node_host(69)).pause();
  const Operation& open = recorder.open_group({.file = "stack", .ranks = {0, 1}});
  scheduler.run_for(100ms);
  EXPECT_FALSE(open.has_returned());
  cluster.get_daemon(cluster.get_node_host(69)).resume();
  EXPECT_TRUE(scheduler.run_until([&] { return open.has_returned(); }, 1s));
}

}  // namespace
}  // namespace tgfs::simulation
