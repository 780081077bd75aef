// A daemon's subtree. Immutable, so that an operation keeps the route with which it started: every attempt of
// one operation addresses the same incarnation of a node.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/common/daemon_info.h"
#include "base/sets/member_table.h"
#include "base/sets/range_set.h"

namespace tgfs {

inline constexpr size_t kMaxTreeDepth = 64;

struct Route;
using RoutePointer = std::shared_ptr<const Route>;

struct Route {
  NodeId id = kNoNode;
  Role role = Role::kFrontEnd;
  uint64_t incarnation = 0;
  std::string address;
  std::vector<RoutePointer> children;
  uint32_t revival_count = 0;  // See RosterEntry.

  RangeSet nodes;  // The node servers of the subtree.
  Digest digest;   // Identifies the whole subtree.
};

inline std::string_view get_host(std::string_view address) { return address.substr(0, address.rfind(':')); }

// Counts the levels below `route`, along its first children.
size_t get_height(const Route& route);
// Returns the daemons of `route`, itself included, that lead to `targets` and that it reaches without leaving
// its host.
RangeSet find_colocated_daemons(const Route& route, const RangeSet& targets);

// Computes `nodes` and `digest` from the other fields.
RoutePointer seal_route(Route route);

// With `base`, which the decoder must have too, an unchanged subtree takes two bytes.
std::string encode_route(const Route& route, const Route* base = nullptr);
Result<RoutePointer> decode_route(std::string_view bytes, const Route* base = nullptr);

}  // namespace tgfs
