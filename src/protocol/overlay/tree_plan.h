// Plans the tree as a function of the roster, so that the original shape returns when failed relays do.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "protocol/overlay/roster.h"
#include "protocol/overlay/route.h"

namespace tgfs {

// 1. A daemon goes under its preferred parent.
// 2. While more than `fan_out` daemons have no parent, they are grouped under relays without children, or
//    under a relay of their own group. Relays that are left over fill free slots, within `fan_out`.
//    Unless a daemon prefers a parent, expected nodes and their relays have their positions before they join,
//    so a join moves no other daemon. The nodes of a relay that has not joined take free slots meanwhile.
// 3. The children of a failed relay move to the least loaded relays of its height, or else to its nearest
//    live ancestor. Each takes a bounded number, and keeps them in later plans. The failed relay stays in the
//    tree, so that its recovery is noticed, and keeps the nodes that are lost with its host.
//
// Only step 3 depends on health. Successive routes share their unchanged subtrees.
class TreePlan {
 public:
  explicit TreePlan(uint32_t fan_out) : fan_out_(fan_out) {}

  // Sets the parents in `roster`, and returns the front end's route. It reads only the entries and builds
  // only the routes that have changed. The rest is a few passes over arrays of integers.
  RoutePointer plan_tree(Roster& roster);
  // The same, if only health has changed since `plan_tree`. It reads only the entries of relays and orphans.
  RoutePointer repair_tree(Roster& roster);
  // In later plans, `relays` adopt no orphan, and their children on other hosts move as in step 3. Returns
  // whether the set has changed.
  bool set_slow_relays(const RangeSet& relays) { return std::exchange(slow_relays_, relays) != relays; }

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
  // What steps 1 and 2 need of a RosterEntry.
  struct Vertex {
    uint32_t preference_index = 0;  // Of its preferred parent's name. 0 if it has none.
    bool is_relay = false;
    bool has_joined = false;
    bool is_expected = false;  // A listed node that has not joined.
  };

 private:
  // The children of each daemon, sorted.
  class ChildLists {
   public:
    void build_lists(std::span<const NodeId> parents, std::span<const Vertex> vertices);
    std::span<const NodeId> get_children(NodeId parent) const;

   private:
    std::vector<uint32_t> offsets_;  // Into `children_`, for the front end and then by daemon.
    std::vector<NodeId> children_;
  };

  void update_vertex(NodeId id, const RosterEntry& entry);
  std::vector<RoutePointer> build_children(const Roster& roster, NodeId parent);

  uint32_t fan_out_;
  std::vector<Vertex> vertices_;
  std::map<std::string, uint32_t> preference_indexes_{{"", 0}};  // By name.
  HealthyTree healthy_tree_;
  ChildLists healthy_children_;
  std::vector<NodeId> relays_;
  RangeSet slow_relays_;
  RangeSet cut_off_daemons_;     // They avoid some parent.
  RangeSet changed_daemons_;     // Those whose entries have changed since the last route.
  std::vector<NodeId> parents_;  // After step 3.
  ChildLists children_;
  std::vector<RoutePointer> routes_;  // By daemon.
  std::vector<bool> is_stale_;        // By daemon: its route may have changed.
};

}  // namespace tgfs
