// Partitions of a cluster whose machines are saturated by reads. The tree has the four levels of 160,000
// nodes, and a message or a handshake takes as large a share of a machine's time as it does there.
#include <gtest/gtest.h>

#include "simulator/cluster.h"

namespace tgfs::simulation {
namespace {

constexpr uint32_t kFanOut = 8;
constexpr uint32_t kNodeCount = 2048;
constexpr uint32_t kMachineCount = 16;
constexpr uint32_t kFrontEndMachine = kMachineCount;
constexpr uint32_t kMachineNodeCount = kNodeCount / kMachineCount;

class LoadedClusterTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.launch();
    scheduler_.run_for(15s);
    // Each machine has a contiguous share of each level, so every fourth one has a top relay.
    for (const uint32_t level_size : {256U, 32U, 4U, kNodeCount}) {
      for (uint32_t index = 0; index < level_size; ++index)
        loads_.push_back(
            {index * kMachineCount / level_size, level_size == kNodeCount ? 600us : 120us, 1500us});
    }
    cluster_.get_network().set_host_loads(loads_);
    run_clients(2s);
    cluster_.get_daemon(kFrontEndHost).take_usage();
  }
  void TearDown() override { EXPECT_EQ(scheduler_.get_violation().value_or(""), ""); }

  void run_clients(Duration duration) {
    for (const int timeout_ms : {5000, 5001, 5002})
      list_ranks_until(scheduler_.get_time() + duration, timeout_ms);
    scheduler_.run_for(duration);
  }

  void list_ranks_until(TimePoint end_time, int timeout_ms) {
    const TimePoint start_time = scheduler_.get_time();
    if (start_time >= end_time) return;
    const std::string path = fmt::format("nodes/@all:timeout={}ms/jobs/sim", timeout_ms);
    const auto on_done = [=, this](const Result<Listing>& listing) {
      const std::string missing = listing ? listing->undecided.missing_nodes.names : "sim[0-2047]";
      for (const std::string& name : NameSet::parse(missing).value_or(NameSet()).expand())
        absent_machines_.insert(std::stoul(name.substr(3)) / kMachineNodeCount);
      if (!missing.empty()) last_partial_time_ = std::max(last_partial_time_, start_time);
      scheduler_.schedule_at(start_time + 300ms, [=, this] { list_ranks_until(end_time, timeout_ms); });
    };
    cluster_.get_front_end().get_group_service().list_directory(parse_path(path).value(), on_done);
  }

  // Returns the time from the end of the partition to the start of the last partial listing.
  Duration run_partition(const std::set<uint32_t>& machines, Duration duration) {
    std::set<HostIndex> hosts;
    for (HostIndex host = 0; host < loads_.size(); ++host) {
      if (machines.contains(loads_[host].machine)) hosts.insert(host);
    }
    cluster_.get_network().isolate_hosts(hosts, duration);
    const TimePoint end_time = scheduler_.get_time() + duration;
    run_clients(5s);
    scheduler_.run_for(duration - 6s);
    run_clients(7s);
    scheduler_.run_for(5s);
    return last_partial_time_ - end_time;
  }

  Scheduler scheduler_{/*seed=*/1, /*is_tracing=*/false};
  Cluster cluster_{
      scheduler_,
      {.model = {.node_count = kNodeCount, .rank_count = kNodeCount, .should_log_reads = false},
       .relay_count = 256 + 32 + 4,
       .fan_out = kFanOut,
       .has_preferred_parents = true,
       .timing = {.max_bypass_link_count = 4 * kFanOut, .max_front_end_bypass_link_count = 32 * kFanOut}}};
  std::vector<HostLoad> loads_{{kFrontEndMachine, 200us, 1500us}};  // By host.
  std::set<uint32_t> absent_machines_;
  TimePoint last_partial_time_;
};

TEST_F(LoadedClusterTest, PartitionCostsNoNodeOfAnotherMachine) {
  const std::set<uint32_t> machines{0, 4, 5, 9};
  EXPECT_LT(run_partition(machines, 12s), 3s);
  EXPECT_EQ(absent_machines_, machines);
}

TEST_F(LoadedClusterTest, LongPartitionOfAllTopRelaysCostsNoNodeOfAnotherMachine) {
  const std::set<uint32_t> machines{0, 1, 4, 5, 8, 9, 12, 13};
  EXPECT_LT(run_partition(machines, 45s), 3s);
  EXPECT_EQ(absent_machines_, machines);
}

TEST_F(LoadedClusterTest, FrontEndThatWasCutOffRecoversWithFewLinks) {
  EXPECT_LT(run_partition({kFrontEndMachine}, 45s), 5s);
  EXPECT_LT(cluster_.get_daemon(kFrontEndHost).take_usage().max_link_count, kNodeCount / 5);
}

}  // namespace
}  // namespace tgfs::simulation
