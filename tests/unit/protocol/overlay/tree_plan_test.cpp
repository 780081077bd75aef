#include "protocol/overlay/tree_plan.h"

#include <gtest/gtest.h>

#include <map>

#include "base/sets/balanced_tree.h"

namespace tgfs {
namespace {

size_t compute_max_child_count(size_t node_count, size_t relay_count, uint32_t fan_out) {
  Roster roster;
  for (size_t index = 0; index < node_count + relay_count; ++index) {
    const Role role = index < node_count ? Role::kNode : Role::kRelay;
    EXPECT_TRUE(
        roster.join_daemon({{.name = std::to_string(index), .role = role, .incarnation = index + 1}}));
  }
  std::map<NodeId, size_t> child_counts;
  size_t max_count = 0;
  for (const NodeId parent : plan_parents(roster, fan_out))
    max_count = std::max(max_count, ++child_counts[parent]);
  return max_count;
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
