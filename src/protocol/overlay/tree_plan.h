// Plans the tree as a function of the roster, so that the original shape returns when failed relays do.
#pragma once

#include <unordered_map>
#include <vector>

#include "protocol/overlay/roster.h"
#include "protocol/overlay/route.h"

namespace tgfs {

// Returns the parent of each daemon; kNoNode is the front end.
//
// 1. A daemon goes under its preferred parent.
// 2. While more than `fan_out` daemons have no parent, they are grouped under relays without children, or
//    under a relay of their own group. Relays that are left over fill free slots, within `fan_out`.
// 3. The children of a failed relay move to the least loaded relays of its height, or else to its nearest
//    live ancestor. Each takes a bounded number, and keeps them in later plans. The failed relay stays in the
//    tree, so that its recovery is noticed.
std::vector<NodeId> plan_parents(const Roster& roster, uint32_t fan_out);

// Builds the front end's route from the roster's parents. Successive routes share their unchanged subtrees.
class RouteBuilder {
 public:
  RoutePointer build_route(const Roster& roster);

 private:
  using ChildLists = std::unordered_map<NodeId, std::vector<NodeId>>;

  std::vector<RoutePointer> build_children(const Roster& roster, const ChildLists& child_lists,
                                           NodeId parent);

  std::vector<RoutePointer> routes_;  // By daemon.
};

}  // namespace tgfs
