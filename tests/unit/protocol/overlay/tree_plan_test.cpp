#include "protocol/overlay/tree_plan.h"

#include <gtest/gtest.h>

#include <array>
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

// The daemons of a launch, in the order of their joins. The roster expects the nodes.
std::vector<Join> prepare_launch(Roster& roster, size_t node_count, size_t relay_count,
                                 std::mt19937& random) {
  std::vector<Join> joins;
  for (size_t index = 0; index < node_count + relay_count; ++index) {
    joins.push_back({{.name = std::to_string(index),
                      .role = index < node_count ? Role::kNode : Role::kRelay,
                      .incarnation = index + 1}});
    if (index < node_count) roster.expect_node(joins.back().identity.name);
  }
  std::ranges::shuffle(joins, random);
  return joins;
}

size_t find_max_child_count(const Route& route) {
  size_t max_count = route.children.size();
  for (const RoutePointer& child : route.children)
    max_count = std::max(max_count, find_max_child_count(*child));
  return max_count;
}

// Returns the number of links that the plans of a launch need, with one plan for each join.
size_t count_links(Roster& roster, std::span<const Join> joins, uint32_t fan_out) {
  TreePlan plan(fan_out);
  std::set<std::pair<NodeId, NodeId>> links;
  for (const Join& join : joins) {
    EXPECT_TRUE(roster.join_daemon(join));
    plan.plan_tree(roster);
    for (NodeId id = 0; id < roster.get_entries().size(); ++id) {
      if (roster.get_entries()[id].has_joined()) links.emplace(roster.get_entries()[id].parent, id);
    }
  }
  return links.size();
}

TEST(TreePlanTest, JoinOfAnExpectedNodeOrItsRelayMovesFewDaemons) {
  for (const bool are_relays_first : {true, false}) {
    std::mt19937 random(1);
    Roster roster;
    std::vector<Join> joins = prepare_launch(roster, 500, count_inner_vertices(500, 8), random);
    if (are_relays_first)
      std::ranges::stable_sort(joins, {}, [](const Join& join) { return join.identity.role; });
    EXPECT_LE(count_links(roster, joins, /*fan_out=*/8), joins.size() * (are_relays_first ? 1 : 3));
  }
}

TEST(TreePlanTest, FanOutHoldsWhileExpectedNodesAreAbsent) {
  std::mt19937 random(1);
  for (int launch = 0; launch < 300; ++launch) {
    const uint32_t fan_out = std::array{2, 3, 8}[launch % 3];
    const size_t node_count = 1 + random() % 80;
    Roster roster;
    TreePlan plan(fan_out);
    RangeSet nodes;
    size_t relay_count = 0;
    for (const Join& join : prepare_launch(roster, node_count, random() % (2 * node_count), random)) {
      ASSERT_TRUE(roster.join_daemon(join));
      join.identity.role == Role::kNode ? nodes.insert(roster.find_daemon(join.identity.name))
                                        : void(++relay_count);
      const RoutePointer route = plan.plan_tree(roster);
      ASSERT_EQ(route->nodes, nodes);
      if (nodes.empty() || relay_count < count_inner_vertices(nodes.size(), fan_out)) continue;
      ASSERT_LE(find_max_child_count(*route), fan_out)
          << nodes.size() << " of " << node_count << " nodes, " << relay_count << " relays";
    }
  }
}

TEST(TreePlanTest, PlanAfterAnyChangesEqualsAFirstPlan) {
  std::mt19937 random(1);
  Roster roster;
  TreePlan plan(/*fan_out=*/3);
  for (uint64_t step = 1; step < 2000; ++step) {
    const uint64_t index = random() % 60;
    const std::string name = std::to_string(index);
    const NodeId id = roster.find_daemon(name);
    if (const uint64_t action = random() % 8; action == 0 && id != kNoNode) {
      roster.apply_report({.faults = {{RangeSet::from_value(id)}}});
      std::ignore = roster.remove_daemons(NameSet::parse(name).value());
    } else if (action < 3 && id != kNoNode) {
      const RosterEntry entry = roster.get_entries()[id];
      ASSERT_TRUE(roster.join_daemon({entry.identity, entry.generation, /*has_been_admitted=*/true}));
    } else if (action < 5 && id != kNoNode) {
      roster.apply_report(random() % 2 == 0 ? HealthReport{.up = RangeSet::from_value(id)}
                                            : HealthReport{.faults = {{RangeSet::from_value(id)}}});
    } else {
      ASSERT_TRUE(
          roster.join_daemon({{.name = name,
                               .role = index < 20 ? Role::kRelay : Role::kNode,
                               .incarnation = step,
                               .preferred_parent = random() % 2 == 0 ? std::to_string(random() % 25) : ""},
                              step}));
    }
    if (random() % 3 == 0) continue;
    Roster copy = roster;
    ASSERT_EQ(plan.plan_tree(roster)->digest, TreePlan(/*fan_out=*/3).plan_tree(copy)->digest) << step;
    for (NodeId other = 0; other < roster.get_entries().size(); ++other)
      ASSERT_EQ(roster.get_entries()[other].parent, copy.get_entries()[other].parent) << step;
  }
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
