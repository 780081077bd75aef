// Opens of a few ranks that reach only those ranks' nodes.
#include <gmock/gmock.h>

#include "protocol/front_end/rank_locations.h"
#include "simulator/recorder.h"

namespace tgfs::simulation {
namespace {

// Node N has ranks 2N and 2N+1.
class RankLocationsTest : public testing::Test {
 protected:
  static constexpr uint32_t kNodeCount = RankLocations::kMinNodeCount;
  static constexpr Duration kDirectLatency = 20ms;

  void SetUp() override {
    recorder_.get_history().impaired_until = kNever;
    cluster_.launch();
    scheduler_.run_for(1s);
  }
  void TearDown() override { EXPECT_EQ(scheduler_.get_violation().value_or(""), ""); }

  const Operation& run_open(const GroupSpec& spec) {
    const Operation& open = recorder_.open_group(spec);
    EXPECT_TRUE(scheduler_.run_until([&] { return open.has_returned(); }, 1min));
    return open;
  }
  const Operation& open_ranks(Range ranks) { return run_open({.file = "stack", .ranks = ranks}); }
  void open_all_ranks() { run_open({.file = "stack"}); }

  // An open that asks every node waits for the last one, which has none of the ranks.
  bool asks_every_node(const GroupSpec& spec = {.file = "stack", .ranks = {3, 5}}) {
    DaemonProcess& node = cluster_.get_daemon(cluster_.get_node_host(kNodeCount - 1));
    node.pause();
    scheduler_.schedule_after(2 * kDirectLatency, [&node] { node.resume(); });
    const Operation& open = run_open(spec);
    EXPECT_THAT(open.group->members, testing::ElementsAre("3", "4"));
    scheduler_.run_for(100ms);
    return open.return_time - open.issue_time > kDirectLatency;
  }

  Scheduler scheduler_{/*seed=*/1, /*is_tracing=*/false};
  Cluster cluster_{
      scheduler_,
      {.model = {.node_count = kNodeCount, .rank_count = 2 * kNodeCount}, .relay_count = 9, .fan_out = 8}};
  Recorder recorder_{scheduler_, cluster_};
};

TEST_F(RankLocationsTest, ReadsAreRoutedUntilTheLocationsExpire) {
  open_all_ranks();
  EXPECT_FALSE(asks_every_node());
  EXPECT_TRUE(asks_every_node({.file = "ctl", .ranks = {3, 5}}));
  scheduler_.run_for(RankLocations::kLifetime);
  EXPECT_TRUE(asks_every_node());
}

TEST_F(RankLocationsTest, SecondOpenOfAFewRanksFindsTheLocations) {
  EXPECT_TRUE(asks_every_node());
  EXPECT_TRUE(asks_every_node());
  EXPECT_FALSE(asks_every_node());
}

TEST_F(RankLocationsTest, RankThatHasMovedIsFound) {
  open_all_ranks();
  cluster_.get_model().spawn_process(40, 3);
  const Operation& open = open_ranks({3, 5});
  EXPECT_THAT(open.group->members, testing::ElementsAre("3", "4"));
  const Operation& read = recorder_.read_group(*open.group);
  ASSERT_TRUE(scheduler_.run_until([&] { return read.has_returned(); }, 1min));
  EXPECT_THAT(read.outcomes, testing::Each(testing::Pair(testing::_, "ok")));
}

TEST_F(RankLocationsTest, HungNodeOfARankGivesAPartialGroupWithinTheTimeout) {
  open_all_ranks();
  cluster_.get_daemon(cluster_.get_node_host(1)).pause();
  EXPECT_THAT(run_open({.file = "stack", .ranks = {3, 5}, .timeout = 400ms}).group->members,
              testing::ElementsAre("4"));
}

TEST_F(RankLocationsTest, RestartOfAnyNodeEndsTheRouting) {
  open_all_ranks();
  cluster_.crash_daemon(cluster_.get_node_host(40));
  cluster_.start_daemon(cluster_.get_node_host(40));
  scheduler_.run_for(1s);
  EXPECT_TRUE(asks_every_node());
}

}  // namespace
}  // namespace tgfs::simulation
