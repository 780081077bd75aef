// Machines that are lost silently, in a tree with the four levels of 160,000 nodes.
#include <gtest/gtest.h>

#include "simulator/recorder.h"

namespace tgfs::simulation {
namespace {

constexpr uint32_t kNodeCount = 1024;

struct Loss {
  uint32_t machine_count = 0;
  std::set<uint32_t> machines;
};

class LostSubtreeTest : public testing::TestWithParam<Loss> {
 protected:
  void SetUp() override {
    cluster_.launch();
    scheduler_.run_for(12s);  // Ends the links of the launch's earlier plans.
    // The Checker requires every other node in each result.
    for (const HostIndex host : hosts_) {
      if (cluster_.get_role(host) == Role::kNode)
        recorder_.get_history().node_faults[host - cluster_.get_node_host(0)].impaired_until = kNever;
    }
    initial_plan_count_ = get_plan_count();
    cluster_.get_network().isolate_hosts(hosts_, 1min);
  }
  void TearDown() override { EXPECT_EQ(scheduler_.get_violation().value_or(""), ""); }

  Duration measure_open_and_read(bool skips_stragglers) {
    const Operation& open = recorder_.open_group(
        {.file = "status", .filter = "sum", .is_read_at_open = true, .skips_stragglers = skips_stragglers});
    EXPECT_TRUE(scheduler_.run_until([&] { return open.has_returned(); }, 5s));
    const Operation& read = recorder_.read_group(*open.group);
    EXPECT_TRUE(scheduler_.run_until([&] { return read.has_returned(); }, 5s));
    return read.return_time - open.issue_time;
  }
  uint64_t get_plan_count() {
    const Counters counters = cluster_.get_front_end().get_counters();
    return std::map(counters.begin(), counters.end()).at("tree_plans");
  }

  Scheduler scheduler_{/*seed=*/1, /*is_tracing=*/false};
  Cluster cluster_{scheduler_,
                   {.model = {.node_count = kNodeCount, .rank_count = kNodeCount},
                    .relay_count = 128 + 16 + 2,
                    .fan_out = 8,
                    .has_preferred_parents = true,
                    .machine_count = GetParam().machine_count,
                    .timing = {.max_bypass_link_count = 32}}};
  Recorder recorder_{scheduler_, cluster_};
  std::set<HostIndex> hosts_ = cluster_.get_machine_hosts(GetParam().machines);
  uint64_t initial_plan_count_ = 0;
};

TEST_P(LostSubtreeTest, OnlyTheFirstReadWaits) {
  EXPECT_LT(measure_open_and_read(/*skips_stragglers=*/false), 1200ms);
  for (int count = 0; count < 12; ++count) {
    EXPECT_LT(measure_open_and_read(/*skips_stragglers=*/false), 50ms) << count;
    scheduler_.run_for(300ms);
  }
  EXPECT_EQ(get_plan_count() - initial_plan_count_, 1);
}

TEST_P(LostSubtreeTest, EarlyReadsHaveEveryHealthyRank) {
  EXPECT_LT(measure_open_and_read(/*skips_stragglers=*/true), 250ms);
  for (int count = 0; count < 12; ++count) {
    EXPECT_LT(measure_open_and_read(/*skips_stragglers=*/true), 100ms) << count;
    scheduler_.run_for(100ms);
  }
}

// With a machine for each node, the first one has a relay of each level, and a rack is a range of machines.
INSTANTIATE_TEST_SUITE_P(Machines, LostSubtreeTest,
                         testing::Values(Loss{8, {0}}, Loss{32, {0, 7, 21}}, Loss{kNodeCount, {0}},
                                         Loss{kNodeCount,
                                              {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}}));

}  // namespace
}  // namespace tgfs::simulation
