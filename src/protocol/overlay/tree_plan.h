// Plans the tree as a function of the roster, so that the original shape returns when failed relays do.
#pragma once

#include <unordered_map>
#include <vector>

#include "protocol/overlay/roster.h"
#include "protocol/overlay/route.h"

namespace tgfs {

// 1. A daemon goes under its preferred parent.
// 2. While more than `fan_out` daemons have no parent, they are grouped under relays without children, or
//    under a relay of their own group. Relays that are left over fill free slots, within `fan_out`.
// 3. The children of a failed relay move to the least loaded relays of its height, or else to its nearest
//    live ancestor. Each takes a bounded number, and keeps them in later plans. The failed relay stays in the
//    tree, so that its recovery is noticed, and keeps the nodes that are lost with its host.
//
// Only step 3 depends on health. Successive routes share their unchanged subtrees.
class TreePlan {
 public:
  explicit TreePlan(uint32_t fan_out) : fan_out_(fan_out) {}

  // Sets the parents in `roster`, and returns the front end's route.
  RoutePointer plan_tree(Roster& roster);
  // The same, if only health has changed since `plan_tree`. It visits only the relays and the orphans.
  RoutePointer repair_tree(Roster& roster);

  struct Subtree {
    uint32_t child_count = 0;
    uint32_t height = 0;
    NodeId lowest_node = kNoNode;
  };
  // The result of steps 1 and 2, by daemon. The parent kNoNode is the front end.
  struct HealthyTree {
    std::vector<NodeId> parents;
    std::vector<Subtree> subtrees;
  };

 private:
  using ChildLists = std::unordered_map<NodeId, std::vector<NodeId>>;  // Each is sorted.

  std::vector<RoutePointer> build_children(const Roster& roster, NodeId parent);

  uint32_t fan_out_;
  HealthyTree healthy_tree_;
  ChildLists healthy_children_;
  std::vector<NodeId> relays_;
  std::vector<NodeId> cut_off_daemons_;  // They avoid some parent.
  std::vector<NodeId> parents_;          // After step 3.
  ChildLists children_;
  std::vector<RoutePointer> routes_;  // By daemon.
  std::vector<bool> is_stale_;        // By daemon: its route may have changed.
};

}  // namespace tgfs
