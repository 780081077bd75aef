#include "tgfsd/simulation_plan.h"

#include <gmock/gmock.h>

#include <map>

namespace tgfs {
namespace {

using testing::ElementsAre;

std::vector<std::string> describe_plan(const Workload& workload, const DaemonOptions& options) {
  std::vector<std::string> edges;
  const auto daemons = plan_simulation(workload, options).value();
  for (const PlannedDaemon& daemon : daemons) edges.push_back(daemon.preferred_parent + ">" + daemon.name);
  return edges;
}

TEST(SimulationPlan, StartsParentsFirstAndRespectsTheFanOut) {
  for (const auto& [node_count, fan_out, relay_count] :
       {std::tuple(1U, 2U, 0U), {32, 32, 0}, {33, 32, 2}, {64, 4, 20}, {1025, 32, 35}, {16000, 32, 516}}) {
    const auto daemons = plan_simulation({node_count, node_count}, {.fan_out = fan_out}).value();
    EXPECT_EQ(daemons.size(), node_count + relay_count);
    std::map<std::string, uint32_t> child_counts = {{"", 0}};
    for (const PlannedDaemon& daemon : daemons) {
      ASSERT_LE(++child_counts.at(daemon.preferred_parent), fan_out);
      ASSERT_TRUE(child_counts.emplace(daemon.name, 0).second);
    }
  }
}

TEST(SimulationPlan, NameDeterminesPosition) {
  EXPECT_THAT(
      describe_plan({8, 3}, {.fan_out = 2}),
      ElementsAre(">relay0", "relay0>relay2", "relay0>relay3", "relay2>sim0", "relay2>sim1", "relay3>sim2"));
  EXPECT_THAT(describe_plan({8, 3}, {.fan_out = 2, .daemon_set = "sim7,relay3"}),
              ElementsAre("relay0>relay3", "relay5>sim7"));
}

TEST(SimulationPlan, LocalRelayReplacesTheTree) {
  EXPECT_THAT(
      describe_plan({100, 100}, {.daemon_set = "sim[98-99]", .local_relay = "r", .spare_relay_count = 1}),
      ElementsAre(">r-spare0", ">r", "r>sim98", "r>sim99"));
}

TEST(SimulationPlan, RefusesUnknownNames) {
  for (const char* name : {"sim8", "sim01", "relay6", "relay00", "relay", "front_end"}) {
    EXPECT_FALSE(plan_simulation({8, 8}, {.fan_out = 2, .daemon_set = name})) << name;
  }
}

}  // namespace
}  // namespace tgfs
