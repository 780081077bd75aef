// Bypasses in a tree whose subtrees are much larger than a daemon's limit on links.
#include <gtest/gtest.h>

#include "simulator/fault_injector.h"
#include "simulator/recorder.h"

namespace tgfs::simulation {
namespace {

constexpr uint32_t kFanOut = 4;
constexpr uint32_t kNodeCount = 256;
constexpr size_t kMaxBypassLinkCount = 4 * kFanOut;
// The first relay of each level. The levels have 64, 16 and 4 relays.
constexpr HostIndex kLeafRelay = 1;
constexpr HostIndex kMiddleRelay = 65;
constexpr HostIndex kTopRelay = 81;

class BypassTest : public testing::Test {
 protected:
  void SetUp() override {
    recorder_.get_history().impaired_until = kNever;
    cluster_.launch();
    scheduler_.run_for(15s);  // Ends the links of the launch's earlier plans.
    take_max_link_count();
  }
  void TearDown() override { EXPECT_EQ(scheduler_.get_violation().value_or(""), ""); }

  const Operation& wait_for_result(const Operation& operation) {
    EXPECT_TRUE(scheduler_.run_until([&] { return operation.has_returned(); }, 1min));
    return operation;
  }
  Group& open_group(const GroupSpec& spec = {}) { return *wait_for_result(recorder_.open_group(spec)).group; }
  // Returns the folded members that a read lacks. Rank N is on node N.
  std::string read_absent_members(Group& group) {
    std::vector<std::string> members;
    for (const auto& [member, outcome] : wait_for_result(recorder_.read_group(group)).outcomes) {
      if (outcome != "ok") members.push_back(member);
    }
    return fold_names(members);
  }
  void expect_absent_members(Group& group, const std::string& expected, Duration duration) {
    for (const TimePoint end_time = scheduler_.get_time() + duration; scheduler_.get_time() < end_time;) {
      ASSERT_EQ(read_absent_members(group), expected) << to_seconds(end_time - scheduler_.get_time());
      scheduler_.run_for(200ms);
    }
  }
  uint64_t take_max_link_count() {
    uint64_t count = 0;
    for (HostIndex host = 0; host < cluster_.get_host_count(); ++host)
      count = std::max(count, cluster_.get_daemon(host).take_usage().max_link_count);
    return count;
  }
  // The machine has nodes 0-21, and relays of each level that also have children on other machines.
  std::set<HostIndex> get_machine() const {
    std::set<HostIndex> machine{kTopRelay, kMiddleRelay, kMiddleRelay + 1};
    for (HostIndex index = 0; index < 6; ++index) machine.insert(kLeafRelay + index);
    for (uint32_t node = 0; node < 22; ++node) machine.insert(cluster_.get_node_host(node));
    return machine;
  }

  // Children, adopted orphans, bypasses, and the links from parents.
  static constexpr uint64_t kMaxLinkCount = 4 * kFanOut + kMaxBypassLinkCount + 4;

  Scheduler scheduler_{/*seed=*/1, /*is_tracing=*/false};
  Cluster cluster_{scheduler_,
                   {.model = {.node_count = kNodeCount, .rank_count = kNodeCount},
                    .relay_count = 84,
                    .fan_out = kFanOut,
                    .has_preferred_parents = true,
                    .timing = {.max_bypass_link_count = kMaxBypassLinkCount}}};
  Recorder recorder_{scheduler_, cluster_};
  Network& network_ = cluster_.get_network();
};

TEST_F(BypassTest, IsolatedRelayKeepsFewLinksAndRecovers) {
  Group& group = open_group();
  network_.isolate_hosts({kTopRelay, kMiddleRelay}, 20s);
  expect_absent_members(group, "", 20s);
  cluster_.wait_until_healthy(kRecoveryTime);
  expect_absent_members(group, "", 10s);
  EXPECT_LE(take_max_link_count(), kMaxLinkCount);
  EXPECT_EQ(cluster_.get_parent_host(kMiddleRelay + 1), kTopRelay);
}

TEST_F(BypassTest, LevelsOfAnIsolatedMachineAreProbedTogether) {
  for (const auto& [timeout, max_wait] : {std::pair(5s, 1300ms), {60s, 10425ms}}) {
    Group& group = open_group({.timeout = timeout});
    expect_absent_members(group, "", 2s);
    network_.isolate_hosts(get_machine(), max_wait + 5700ms);
    const TimePoint start_time = scheduler_.get_time();
    EXPECT_EQ(read_absent_members(group), "0-21");
    EXPECT_LT(scheduler_.get_time() - start_time, max_wait);
    expect_absent_members(group, "0-21", 5s);
    EXPECT_LE(take_max_link_count(), kMaxLinkCount);
    scheduler_.run_for(1s + kRecoveryTime);
    expect_absent_members(group, "", 15s);
  }
}

TEST_F(BypassTest, MachineThatReturnsReportsNoHealthyNodeAsFailed) {
  Group& group = open_group({.ranks = {22, kNodeCount}});
  for (const Duration duration : {1200ms, 2500ms, 5000ms, 20000ms}) {
    scheduler_.schedule_after(1ms, [&] { network_.isolate_hosts(get_machine(), duration); });
    expect_absent_members(group, "", duration + 6s);
  }
}

TEST_F(BypassTest, ProxiesBypassHalfOfTheRelays) {
  Group& group = open_group();
  for (HostIndex relay = 1; relay < cluster_.get_node_host(0); relay += 2) cluster_.crash_daemon(relay);
  EXPECT_EQ(read_absent_members(group), "");
  EXPECT_LE(take_max_link_count(), kMaxLinkCount);
}

TEST_F(BypassTest, FrontEndBypassesAllRelays) {
  Group& group = open_group();
  for (HostIndex relay = 1; relay < cluster_.get_node_host(0); ++relay) cluster_.crash_daemon(relay);
  expect_absent_members(group, "", 2s);
}

TEST_F(BypassTest, RelayWithoutDescriptorsReportsNoFailure) {
  Group& group = open_group();
  cluster_.get_daemon(kMiddleRelay).set_local_failure(Packet::Kind::kNoDescriptor);
  cluster_.get_daemon(kLeafRelay + 1).set_local_failure(Packet::Kind::kNoDescriptor);  // It adopts a node.
  cluster_.crash_daemon(kLeafRelay);
  expect_absent_members(group, "", 10s);
}

TEST_F(BypassTest, FrontEndWithoutDescriptorsTriesAgain) {
  Group& group = open_group();
  DaemonProcess& front_end = cluster_.get_daemon(kFrontEndHost);
  front_end.set_local_failure(Packet::Kind::kNoDescriptor);
  scheduler_.schedule_after(1s, [&] { front_end.set_local_failure({}); });
  for (HostIndex relay = kTopRelay; relay < cluster_.get_node_host(0); ++relay) cluster_.crash_daemon(relay);
  EXPECT_EQ(read_absent_members(group), "");
}

TEST_F(BypassTest, ReadThatOutlastsTheFrontEndsOwnCutLosesNoNode) {
  Group& group = open_group({.timeout = 60s});
  network_.isolate_hosts({kFrontEndHost}, 12s);
  EXPECT_EQ(read_absent_members(group), "");
}

TEST_F(BypassTest, RelayThatHasJustReturnedEndsWithTheSession) {
  network_.isolate_hosts({kTopRelay}, 20s);
  scheduler_.run_for(20s);
  cluster_.get_front_end().shut_down(StopPolicy::kResumeProven, [](const auto& /*report*/) {});
  scheduler_.run_for(1s);
  for (HostIndex host = 1; host < cluster_.get_host_count(); ++host)
    EXPECT_FALSE(cluster_.get_daemon(host).is_alive()) << host;
}

TEST(OverloadedClusterTest, LateRelaysCostTheFrontEndBoundedLinks) {
  constexpr uint32_t kLargeNodeCount = 2048;
  Scheduler scheduler(/*seed=*/1, /*is_tracing=*/false);
  Cluster cluster(scheduler, {.model = {.node_count = kLargeNodeCount, .rank_count = kLargeNodeCount},
                              .relay_count = 32,
                              .fan_out = 64,
                              .has_preferred_parents = true});
  Recorder recorder(scheduler, cluster);
  cluster.launch();
  scheduler.run_for(15s);
  cluster.get_daemon(kFrontEndHost).take_usage();
  for (HostIndex relay = 1; relay < cluster.get_node_host(0); ++relay) {
    cluster.get_daemon(relay).pause();
    scheduler.schedule_after(1950ms, [&cluster, relay] { cluster.get_daemon(relay).resume(); });
  }
  const Operation& open = recorder.open_group({.timeout = 60s});
  ASSERT_TRUE(scheduler.run_until([&] { return open.has_returned(); }, 5s));
  EXPECT_LE(cluster.get_daemon(kFrontEndHost).take_usage().max_link_count, 32 + 1024);
  EXPECT_EQ(scheduler.get_violation().value_or(""), "");
}

TEST(EarlyFlushTest, CrashOfARelayThatWaitsForOneNodeRepeatsOnlyThatNode) {
  Scheduler scheduler(/*seed=*/1, /*is_tracing=*/false);
  Cluster cluster(scheduler, {.model = {.node_count = 64, .rank_count = 64},
                              .relay_count = 2,
                              .fan_out = 32,
                              .has_preferred_parents = true});
  Recorder recorder(scheduler, cluster);
  cluster.launch();
  scheduler.run_for(15s);
  cluster.get_model().get_latest_process(0).delay = 50ms;
  const Operation& open = recorder.open_group({});
  scheduler.run_for(1s);
  cluster.get_daemon(kFrontEndHost).take_usage();
  const Operation& read = recorder.read_group(*open.group);
  scheduler.run_for(20ms);
  cluster.crash_daemon(kLeafRelay);
  ASSERT_TRUE(scheduler.run_until([&] { return read.has_returned(); }, 1s));
  // The node, and the attempts to reach the relay.
  EXPECT_LE(cluster.get_daemon(kFrontEndHost).take_usage().new_link_count, 3);
  EXPECT_EQ(scheduler.get_violation().value_or(""), "");
}

TEST(ConfirmationTest, FrontEndWithoutAFreeLinkStillTriesOneNode) {
  Scheduler scheduler(/*seed=*/1, /*is_tracing=*/false);
  Cluster cluster(scheduler, {.model = {.node_count = 8, .rank_count = 8},
                              .relay_count = 6,
                              .has_preferred_parents = true,
                              .timing = {.max_bypass_link_count = 0}});
  Recorder recorder(scheduler, cluster);
  cluster.launch();
  scheduler.run_for(15s);
  // The bypass of the upper relay leaves the front end a link without a response, which fills its bound.
  cluster.get_daemon(cluster.get_parent_host(kLeafRelay)).pause();
  cluster.get_daemon(kLeafRelay).pause();
  const Operation& first_open = recorder.open_group({});
  ASSERT_TRUE(scheduler.run_until([&] { return first_open.has_returned(); }, 1s));
  const HostIndex node = cluster.get_node_host(7);
  cluster.get_network().block_route(cluster.get_parent_host(node), node);
  const Operation& open = recorder.open_group({});
  ASSERT_TRUE(scheduler.run_until([&] { return open.has_returned(); }, 5s));
  EXPECT_EQ(open.group->members.size(), 8);
  EXPECT_EQ(scheduler.get_violation().value_or(""), "");
}

TEST(LostRelayHostsTest, FirstOperationReachesEveryNode) {
  constexpr uint32_t kLargeNodeCount = 2048;
  Scheduler scheduler(/*seed=*/1, /*is_tracing=*/false);
  Cluster cluster(scheduler, {.model = {.node_count = kLargeNodeCount, .rank_count = kLargeNodeCount},
                              .relay_count = 64 + 2,
                              .fan_out = 32,
                              .has_preferred_parents = true});
  Recorder recorder(scheduler, cluster);
  cluster.launch();
  scheduler.run_for(15s);
  std::set<HostIndex> relays;
  for (HostIndex relay = 1; relay < cluster.get_node_host(0); ++relay) relays.insert(relay);
  cluster.get_network().isolate_hosts(relays, 1min);
  // The Checker requires every healthy rank.
  const Operation& open = recorder.open_group({});
  EXPECT_TRUE(scheduler.run_until([&] { return open.has_returned(); }, 5s));
  EXPECT_EQ(scheduler.get_violation().value_or(""), "");
}

TEST(IsolatedFrontEndTest, LinksStayBoundedAndTheTreeReturns) {
  constexpr uint32_t kLargeNodeCount = 4096;
  Scheduler scheduler(/*seed=*/1, /*is_tracing=*/false);
  Cluster cluster(scheduler, {.model = {.node_count = kLargeNodeCount, .rank_count = kLargeNodeCount},
                              .relay_count = 512 + 64 + 8,
                              .fan_out = 8,
                              .has_preferred_parents = true});
  Recorder recorder(scheduler, cluster);
  recorder.get_history().impaired_until = kNever;
  cluster.launch();
  scheduler.run_for(15s);
  cluster.get_daemon(kFrontEndHost).take_usage();
  cluster.get_network().isolate_hosts({kFrontEndHost}, 21s);
  for (int count = 0; count < 10; ++count) {
    recorder.open_group({});
    scheduler.run_for(2s);
  }
  EXPECT_LT(cluster.get_daemon(kFrontEndHost).take_usage().max_link_count, 1400);
  cluster.wait_until_healthy(kRejoinTime);
  EXPECT_EQ(scheduler.get_violation().value_or(""), "");
}

}  // namespace
}  // namespace tgfs::simulation
