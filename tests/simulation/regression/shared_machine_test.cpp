// Machines that host many daemons, and are slow, paused or cut off as a whole. The tree has the four levels
// of 160,000 nodes, and machine 0 has a top relay with children on three other machines.
#include <gtest/gtest.h>

#include "simulator/recorder.h"

namespace tgfs::simulation {
namespace {

constexpr uint32_t kFanOut = 8;
constexpr uint32_t kNodeCount = 2048;
constexpr uint32_t kMachineCount = 16;

// The parameter is the faulty machine.
class SharedMachineTest : public testing::TestWithParam<uint32_t> {
 protected:
  void SetUp() override {
    cluster_.launch();
    scheduler_.run_for(12s);  // Ends the links of the launch's earlier plans.
  }
  void TearDown() override { EXPECT_EQ(scheduler_.get_violation().value_or(""), ""); }

  // A read takes about 100 ms, and on the faulty machine `slowdown` times as long.
  void set_loads(int slowdown) {
    std::vector<HostLoad> loads{{kMachineCount, 100us, 500us}};
    for (HostIndex host = 1; host < cluster_.get_host_count(); ++host) {
      const uint32_t machine = cluster_.get_machine(host);
      const int factor = machine == GetParam() ? slowdown : 1;
      const Duration message_time = cluster_.get_role(host) == Role::kNode ? 500us : 100us;
      loads.push_back({machine, factor * message_time, factor * 1500us, factor * 20us});
    }
    cluster_.get_network().set_host_loads(loads);
  }
  // The Checker requires all other nodes in each result.
  void excuse_nodes(const std::set<HostIndex>& hosts) {
    for (const HostIndex host : hosts) {
      if (cluster_.get_role(host) == Role::kNode)
        recorder_.get_history().node_faults[host - cluster_.get_node_host(0)].impaired_until = kNever;
    }
  }
  int64_t measure_read_ms(bool skips_stragglers = false) {
    const Operation& open = recorder_.open_group(
        {.file = "status", .filter = "sum", .is_read_at_open = true, .skips_stragglers = skips_stragglers});
    EXPECT_TRUE(scheduler_.run_until([&] { return open.has_returned(); }, 6s));
    const Operation& read = recorder_.read_group(*open.group);
    EXPECT_TRUE(scheduler_.run_until([&] { return read.has_returned(); }, 6s));
    return (read.return_time - open.issue_time) / 1ms;
  }
  Usage take_machine_usage() {
    Usage sum;
    for (const HostIndex host : hosts_) {
      const Usage usage = cluster_.get_daemon(host).take_usage();
      sum.received_message_count += usage.received_message_count;
      sum.accepted_link_count += usage.accepted_link_count;
    }
    return sum;
  }

  Scheduler scheduler_{/*seed=*/1, /*is_tracing=*/false};
  Cluster cluster_{
      scheduler_,
      {.model = {.node_count = kNodeCount, .rank_count = kNodeCount},
       .relay_count = 256 + 32 + 4,
       .fan_out = kFanOut,
       .has_preferred_parents = true,
       .machine_count = kMachineCount,
       .timing = {.max_bypass_link_count = 4 * kFanOut, .max_front_end_bypass_link_count = 16 * kFanOut}}};
  Recorder recorder_{scheduler_, cluster_};
  std::set<HostIndex> hosts_ = cluster_.get_machine_hosts({GetParam()});
};

TEST_P(SharedMachineTest, StalledMachineGetsNoFurtherRequests) {
  set_loads(1);
  measure_read_ms();
  take_machine_usage();
  const int64_t healthy_ms = measure_read_ms();
  const Usage healthy_usage = take_machine_usage();
  for (const Duration duration : {120ms, 350ms}) {
    scheduler_.run_for(12s);
    measure_read_ms();
    take_machine_usage();
    cluster_.pause_machine(GetParam(), duration, /*includes_kernel=*/true);
    EXPECT_LT(measure_read_ms(), healthy_ms + duration / 1ms + 50);
    const Usage usage = take_machine_usage();
    EXPECT_LE(usage.accepted_link_count, 6);
    EXPECT_LT(usage.received_message_count, healthy_usage.received_message_count * 5 / 4);
  }
}

TEST_P(SharedMachineTest, SlowMachineGetsFewFurtherMessages) {
  constexpr int kReadCount = 4;
  const auto measure_reads = [&] {
    take_machine_usage();
    for (int count = 0; count < kReadCount; ++count) measure_read_ms();
    return take_machine_usage();
  };
  set_loads(1);
  const Usage healthy_usage = measure_reads();
  set_loads(5);
  const Usage usage = measure_reads();
  EXPECT_LE(usage.accepted_link_count, 12);
  EXPECT_LT(usage.received_message_count, healthy_usage.received_message_count * 3 / 2);
}

TEST_P(SharedMachineTest, PausedMachineIsAwaitedOnce) {
  set_loads(1);
  const int64_t healthy_ms = measure_read_ms();
  excuse_nodes(hosts_);
  cluster_.pause_machine(GetParam(), 20s, /*includes_kernel=*/false);
  EXPECT_LT(measure_read_ms(), 4500);
  for (int count = 0; count < 8; ++count) {
    EXPECT_LT(measure_read_ms(), healthy_ms + 150) << count;
    scheduler_.run_for(300ms);
  }
  cluster_.wait_until_healthy(30s);
}

TEST_P(SharedMachineTest, NodeThatRunsOnAPausedMachineContributes) {
  std::set<HostIndex> paused_hosts = hosts_;
  paused_hosts.erase(*hosts_.rbegin() - 37);
  excuse_nodes(paused_hosts);
  for (const HostIndex host : paused_hosts) cluster_.get_daemon(host).pause();
  EXPECT_LT(measure_read_ms(), 4500);
  for (int count = 0; count < 8; ++count) {
    EXPECT_LT(measure_read_ms(), 500) << count;
    scheduler_.run_for(500ms);
  }
}

TEST_P(SharedMachineTest, NodesBelowPausedRelaysContribute) {
  for (const HostIndex host : hosts_) {
    if (cluster_.get_role(host) == Role::kRelay) cluster_.get_daemon(host).pause();
  }
  EXPECT_LT(measure_read_ms(), 2500);
}

TEST_P(SharedMachineTest, NodesBelowRelaysBehindAFirewallContribute) {
  std::set<HostIndex> relays = hosts_;
  std::erase_if(relays, [&](HostIndex host) { return cluster_.get_role(host) != Role::kRelay; });
  for (const HostIndex relay : relays) cluster_.get_network().isolate_hosts({relay}, 1min);
  EXPECT_LT(measure_read_ms(), 1200);
}

TEST_P(SharedMachineTest, LostMachineNeedsNoLinkToEachNode) {
  set_loads(1);
  const int64_t healthy_ms = measure_read_ms();
  const auto take_link_count = [&] {
    uint64_t count = 0;
    for (HostIndex host = 0; host < cluster_.get_host_count(); ++host)
      count += cluster_.get_daemon(host).take_usage().new_link_count;
    return count;
  };
  take_link_count();
  excuse_nodes(hosts_);
  cluster_.get_network().isolate_hosts(hosts_, 1min);
  EXPECT_LT(measure_read_ms(), 1200);
  EXPECT_LT(take_link_count(), kNodeCount / kMachineCount);
  EXPECT_LT(measure_read_ms(), healthy_ms + 50);
}

TEST_P(SharedMachineTest, EarlyReadSkipsALostMachine) {
  set_loads(1);
  const int64_t healthy_ms = measure_read_ms();
  excuse_nodes(hosts_);
  cluster_.get_network().isolate_hosts(hosts_, 1min);
  EXPECT_LT(measure_read_ms(/*skips_stragglers=*/true), healthy_ms + 250);
}

TEST_P(SharedMachineTest, ScatteredSilentNodesAreAwaitedOnceUnderContinuousReads) {
  std::set<HostIndex> lost_hosts;
  for (uint32_t node = GetParam(); node < kNodeCount; node += 131)
    lost_hosts.insert(cluster_.get_node_host(node));
  excuse_nodes(lost_hosts);
  cluster_.get_network().isolate_hosts(lost_hosts, 1min);
  // Reads of a few ranks keep the links to the lost nodes' neighbors busy.
  for (Duration time{}; time < 2s; time += 10ms) {
    scheduler_.schedule_after(time, [this] {
      std::vector<std::string> names;
      for (uint32_t node = GetParam(); node < kNodeCount; node += 131)
        names.push_back(get_node_name(node ^ 1));
      const Path path = parse_path(fmt::format("nodes/@{}/jobs", fold_names(names))).value();
      cluster_.get_front_end().get_group_service().list_directory(
          path, [](const Result<Listing>& listing) { EXPECT_TRUE(listing) << listing.error().message; });
    });
  }
  EXPECT_LT(measure_read_ms(), 1200);
  EXPECT_LT(measure_read_ms(), 50);
}

INSTANTIATE_TEST_SUITE_P(Machines, SharedMachineTest, testing::Values(0, 5));

using SlowTopRelayTest = SharedMachineTest;

TEST_P(SlowTopRelayTest, ChildrenOnOtherMachinesMoveAwayAndReturn) {
  constexpr HostIndex kMiddleRelay = 1 + 256;  // The first two are on machine 0.
  const HostIndex top_relay = cluster_.get_parent_host(kMiddleRelay);
  for (int count = 0; count < 4; ++count) {
    EXPECT_EQ(cluster_.get_parent_host(kMiddleRelay + 2), top_relay) << count;
    cluster_.pause_machine(GetParam(), 200ms, /*includes_kernel=*/true);
    measure_read_ms();
    scheduler_.run_for(1s);
  }
  for (HostIndex index = 0; index < kFanOut; ++index)
    EXPECT_EQ(cluster_.get_parent_host(kMiddleRelay + index) == top_relay, index < 2) << index;
  measure_read_ms();
  scheduler_.run_for(46s);
  EXPECT_EQ(cluster_.get_parent_host(kMiddleRelay + 2), top_relay);
}

INSTANTIATE_TEST_SUITE_P(Machines, SlowTopRelayTest, testing::Values(0));

}  // namespace
}  // namespace tgfs::simulation
