#include "protocol/overlay/tree_plan.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "base/sets/balanced_tree.h"

namespace tgfs {
namespace {

// Each run of 16 nodes shares a host with one relay.
Roster make_roster(size_t node_count, size_t relay_count) {
  Roster roster;
  for (size_t index = 0; index < node_count + relay_count; ++index) {
    const Role role = index < node_count ? Role::kNode : Role::kRelay;
    const size_t host = role == Role::kNode ? index / 16 : index - node_count;
    EXPECT_TRUE(roster.join_daemon({{.name = std::to_string(index),
                                     .role = role,
                                     .address = fmt::format("host{}:{}", host, index),
                                     .incarnation = index + 1}}));
  }
  return roster;
}

size_t compute_max_child_count(size_t node_count, size_t relay_count, uint32_t fan_out) {
  Roster roster = make_roster(node_count, relay_count);
  TreePlan(fan_out).plan_tree(roster);
  std::map<NodeId, size_t> child_counts;
  size_t max_count = 0;
  for (const RosterEntry& entry : roster.get_entries())
    max_count = std::max(max_count, ++child_counts[entry.parent]);
  return max_count;
}

void collect_routes(const RoutePointer& route, std::set<RoutePointer>& routes) {
  routes.insert(route);
  for (const RoutePointer& child : route->children) collect_routes(child, routes);
}

TEST(TreePlanTest, RepairEqualsAWholePlan) {
  constexpr size_t kNodeCount = 256;
  constexpr size_t kRelayCount = 84;
  std::mt19937 random(1);
  Roster roster = make_roster(kNodeCount, kRelayCount);
  TreePlan plan(/*fan_out=*/4);
  plan.plan_tree(roster);
  for (int step = 0; step < 300; ++step) {
    RangeSet failed;
    for (uint32_t count = random() % 40; count > 0; --count)
      failed.insert(random() % (kNodeCount + kRelayCount));
    roster.record_unreachable(failed, roster.get_plan_number());
    roster.apply_report({.up = RangeSet::from_range(0, kNodeCount + kRelayCount) - failed});
    Roster copy = roster;
    const RoutePointer route = plan.repair_tree(roster);
    ASSERT_EQ(route->digest, TreePlan(/*fan_out=*/4).plan_tree(copy)->digest) << step;
    ASSERT_EQ(route->nodes, roster.get_nodes());
  }
}

TEST(TreePlanTest, RepairRebuildsOnlyTheAffectedPaths) {
  Roster roster = make_roster(/*node_count=*/4096, /*relay_count=*/272);
  TreePlan plan(/*fan_out=*/16);
  std::set<RoutePointer> routes;
  collect_routes(plan.plan_tree(roster), routes);
  const size_t initial_count = routes.size();
  const RangeSet relay = RangeSet::from_value(roster.get_entries().front().parent);
  roster.apply_report({.up = RangeSet::from_range(0, 4096 + 272) - relay, .faults = {{relay}}});
  collect_routes(plan.repair_tree(roster), routes);
  EXPECT_FALSE(relay.contains(roster.get_entries().front().parent));
  // The root, and two levels for the failed relay and for each of four adopters.
  EXPECT_LE(routes.size() - initial_count, 11);
}

TEST(TreePlanTest, FanOutHoldsWithAnySurplusOfRelays) {
  for (const uint32_t fan_out : {2, 3, 8}) {
    for (size_t node_count = 1; node_count <= 80; ++node_count) {
      const size_t min_relay_count = std::min(node_count, count_inner_vertices(node_count, fan_out));
      for (size_t relay_count = min_relay_count; relay_count <= node_count; ++relay_count) {
        ASSERT_LE(compute_max_child_count(node_count, relay_count, fan_out), fan_out)
            << node_count << " nodes, " << relay_count << " relays";
      }
    }
  }
}

}  // namespace
}  // namespace tgfs
