#include "protocol/overlay/tree_plan.h"

#include <algorithm>
#include <deque>
#include <iterator>
#include <map>
#include <numeric>
#include <set>
#include "base/sets/balanced_tree.h"

namespace tgfs {
namespace {

// Consecutive orphans move together, which keeps node sets compact.
constexpr size_t kAdoptionBatchSize = 8;
// A relay adopts orphans up to this multiple of the fan-out.
constexpr size_t kMaxLoadFactor = 4;
// The same for the front end and the orphans of silent relays, because it may be the one that is cut off.
constexpr size_t kMaxFrontEndLoadFactor = 32;

using Subtree = TreePlan::Subtree;
using Vertex = TreePlan::Vertex;

class TreePlanner {
 public:
  // `preferred_parents` has the daemon for each `preference_index`, or kNoNode.
  TreePlanner(const Roster& roster, std::span<const Vertex> vertices, std::vector<NodeId> preferred_parents,
              uint32_t fan_out)
      : entries_(roster.get_entries()),
        vertices_(vertices),
        preferred_parents_(std::move(preferred_parents)),
        fan_out_(fan_out) {
    const bool has_preferences = std::ranges::any_of(
        vertices, [](const Vertex& vertex) { return vertex.has_joined && vertex.preference_index != 0; });
    for (NodeId id = 0; id < vertices.size(); ++id) {
      const bool is_placeholder = vertices[id].is_expected && !has_preferences;
      has_placeholders_ |= is_placeholder;
      if (vertices[id].has_joined || is_placeholder) daemons_.push_back(id);
    }
    clear_tree();
  }

  TreePlan::HealthyTree plan_tree() && {
    attach_to_preferred_parents();
    add_upper_levels();
    if (has_placeholders_) remove_placeholders();
    return {std::move(parents_), std::move(subtrees_)};
  }

 private:
  // The IDs beyond the roster are placeholders for relays.
  bool is_relay(NodeId id) const { return id >= vertices_.size() || vertices_[id].is_relay; }

  void clear_tree() {
    parents_.assign(vertices_.size(), kNoNode);
    subtrees_.assign(vertices_.size(), {});
    for (const NodeId id : daemons_) {
      if (!is_relay(id)) subtrees_[id].lowest_node = id;
    }
  }

  void attach_child(NodeId child, NodeId parent) {
    parents_[child] = parent;
    ++subtrees_[parent].child_count;
    for (; parent != kNoNode; child = std::exchange(parent, parents_[parent])) {
      subtrees_[parent].height = std::max(subtrees_[parent].height, subtrees_[child].height + 1);
      subtrees_[parent].lowest_node = std::min(subtrees_[parent].lowest_node, subtrees_[child].lowest_node);
    }
  }

  // Rejects a cycle, and a depth that leaves no room for the upper levels.
  bool can_attach(NodeId child, NodeId parent) const {
    size_t depth = subtrees_[child].height;
    for (; parent != kNoNode; parent = parents_[parent]) {
      if (parent == child || ++depth > kMaxTreeDepth / 2) return false;
    }
    return true;
  }

  void attach_to_preferred_parents() {
    for (const NodeId id : daemons_) {
      const NodeId parent = preferred_parents_[vertices_[id].preference_index];
      if (parent != kNoNode && is_relay(parent) && can_attach(id, parent)) attach_child(id, parent);
    }
  }

  void add_upper_levels() {
    std::vector<NodeId> level;
    for (const NodeId id : daemons_) {
      if (parents_[id] != kNoNode) continue;
      (is_relay(id) && subtrees_[id].child_count == 0 ? spare_relays_ : level).push_back(id);
    }
    std::ranges::stable_sort(level, {}, [this](NodeId id) { return subtrees_[id].lowest_node; });
    // Groups take their relays from the back, so those that joined first form the top, and keep their
    // positions.
    const size_t relay_count = count_inner_vertices(level.size(), fan_out_);
    const auto surplus_begin =
        spare_relays_.begin() + static_cast<ptrdiff_t>(std::min(relay_count, spare_relays_.size()));
    const std::vector<NodeId> surplus_relays(surplus_begin, spare_relays_.end());
    spare_relays_.erase(surplus_begin, spare_relays_.end());
    while (has_placeholders_ && spare_relays_.size() < relay_count) {
      spare_relays_.push_back(static_cast<NodeId>(parents_.size()));
      parents_.push_back(kNoNode);
      subtrees_.emplace_back();
    }
    while (level.size() > fan_out_) {
      const size_t group_count = *(compute_level_sizes(level.size(), fan_out_).end() - 2);
      std::vector<NodeId> next_level;
      for (const std::span<const NodeId> group : split_evenly(level, group_count))
        attach_group(group, next_level);
      if (next_level.size() == level.size()) break;
      level = std::move(next_level);
    }
    std::ranges::copy(surplus_relays, std::back_inserter(spare_relays_));
    std::erase_if(spare_relays_, [this](NodeId id) { return id >= vertices_.size(); });
    attach_surplus_relays(level);
  }

  // Any tree has room for the same number of nodes, so the fan-out holds if the relays suffice for a balanced
  // one.
  void remove_placeholders() {
    std::erase_if(daemons_, [this](NodeId id) { return !vertices_[id].has_joined; });
    const std::vector<NodeId> planned_parents = std::move(parents_);
    clear_tree();
    std::vector<NodeId> adopters;
    std::vector<NodeId> orphans;
    for (const NodeId id : daemons_) {
      if (is_relay(id)) adopters.push_back(id);
      const NodeId parent = planned_parents[id];
      if (parent < vertices_.size()) {
        attach_child(id, parent);
      } else if (parent != kNoNode && !is_relay(id)) {
        orphans.push_back(id);
      }
    }
    const size_t max_child_count =
        std::max(fan_out_, (daemons_.size() + adopters.size()) / (adopters.size() + 1));
    const auto has_room = [&](NodeId id) { return subtrees_[id].child_count < max_child_count; };
    std::erase_if(orphans, [&](NodeId id) {
      const NodeId previous = entries_[id].parent;
      const bool can_stay = previous != kNoNode && vertices_[previous].has_joined && has_room(previous);
      if (can_stay) attach_child(id, previous);
      return can_stay;
    });
    for (const NodeId id : orphans) {
      while (!adopters.empty() && !has_room(adopters.back())) adopters.pop_back();
      if (!adopters.empty()) attach_child(id, adopters.back());
    }
  }

  // A launch with slow or offline hosts can start more relays than the tree needs. They are idle, but each is
  // a child, with its heartbeats, so they fill the free slots from the top.
  void attach_surplus_relays(const std::vector<NodeId>& top_level) {
    size_t top_count = top_level.size();
    if (spare_relays_.empty() || top_count + spare_relays_.size() <= fan_out_) return;
    std::deque<NodeId> parents;
    for (const NodeId id : daemons_) {
      if (is_relay(id) && subtrees_[id].child_count > 0) parents.push_back(id);
    }
    for (const NodeId spare : spare_relays_) {
      while (!parents.empty() &&
             (subtrees_[parents.front()].child_count >= fan_out_ || !can_attach(spare, parents.front())))
        parents.pop_front();
      if (top_count < fan_out_) {
        ++top_count;
      } else if (!parents.empty()) {
        attach_child(spare, parents.front());
      } else if (parents_[top_level.back()] == kNoNode) {
        attach_child(top_level.back(), spare);  // The tree is full, so the spare takes that daemon's slot.
      }
      parents.push_back(spare);
    }
  }

  void attach_group(std::span<const NodeId> group, std::vector<NodeId>& next_level) {
    NodeId parent = *std::ranges::min_element(
        group, {}, [this](NodeId id) { return is_relay(id) ? subtrees_[id].child_count : UINT32_MAX; });
    if (group.size() > 1 && !spare_relays_.empty()) {
      parent = spare_relays_.back();
      spare_relays_.pop_back();
    }
    if (!is_relay(parent)) {
      next_level.insert(next_level.end(), group.begin(), group.end());
      return;
    }
    next_level.push_back(parent);
    for (const NodeId id : group) {
      if (id != parent) attach_child(id, parent);
    }
  }

  std::span<const RosterEntry> entries_;
  std::span<const Vertex> vertices_;
  std::vector<NodeId> preferred_parents_;
  size_t fan_out_;
  bool has_placeholders_ = false;  // For nodes that have not joined.
  std::vector<NodeId> daemons_;
  std::vector<NodeId> spare_relays_;
  std::vector<NodeId> parents_;
  std::vector<Subtree> subtrees_;
};

class OrphanMover {
 public:
  OrphanMover(const Roster& roster, uint32_t fan_out, TreePlan::HealthyTree tree)
      : entries_(roster.get_entries()),
        fan_out_(fan_out),
        parents_(std::move(tree.parents)),
        subtrees_(std::move(tree.subtrees)) {}

  // `all_orphans` is sorted. Returns the parent of each daemon.
  std::vector<NodeId> move_orphans(std::span<const NodeId> all_orphans, std::span<const NodeId> relays) && {
    std::map<size_t, Candidates> candidates_by_height;
    std::map<NodeId, std::vector<NodeId>> orphans_by_parent;
    for (const NodeId id : all_orphans) {
      const NodeId parent = parents_[id];
      if (!keep_adopter(id, parent) && !is_lost_with_parent(entries_[id], entries_[parent]))
        orphans_by_parent[parent].push_back(id);
    }
    for (const NodeId id : relays) {
      if (entries_[id].health == Health::kUp)
        candidates_by_height[subtrees_[id].height].emplace(subtrees_[id].child_count, id);
    }
    for (const auto& [parent, orphans] : orphans_by_parent) {
      const size_t batch_size = std::min(kAdoptionBatchSize, (orphans.size() + 3) / 4);
      NodeId adopter = kNoNode;
      for (size_t index = 0; index < orphans.size(); ++index) {
        if (index % batch_size == 0) {
          adopter = choose_adopter(parent, batch_size, candidates_by_height[subtrees_[parent].height]);
        }
        if (needs_front_end(entries_[orphans[index]], adopter)) {
          parents_[orphans[index]] = kNoNode;
        } else if (adopter != kNoNode || can_move_to_front_end(orphans[index], parent)) {
          parents_[orphans[index]] = adopter;
        }
      }
    }
    return std::move(parents_);
  }

 private:
  // Relays ordered by their child count.
  using Candidates = std::set<std::pair<size_t, NodeId>>;

  // An adopter would only keep connecting to such a node, which is likely to return with its parent.
  static bool is_lost_with_parent(const RosterEntry& orphan, const RosterEntry& parent) {
    return orphan.identity.role == Role::kNode && orphan.health == Health::kSuspect &&
           parent.health == Health::kSuspect && !orphan.needs_live_parent &&
           get_host(orphan.identity.address) == get_host(parent.identity.address);
  }

  // Each move costs a handshake, so the failure or return of one relay moves no other relay's orphans.
  bool keep_adopter(NodeId orphan, NodeId parent) {
    const NodeId adopter = entries_[orphan].parent;
    if (adopter == kNoNode || adopter == parent || entries_[orphan].avoids_parent(entries_[adopter]) ||
        entries_[adopter].health != Health::kUp || subtrees_[adopter].height != subtrees_[parent].height ||
        subtrees_[adopter].child_count >= kMaxLoadFactor * fan_out_) {
      return false;
    }
    parents_[orphan] = adopter;
    ++subtrees_[adopter].child_count;
    return true;
  }

  // Only the front end is known to reach a daemon that has been cut off from two relays.
  bool needs_front_end(const RosterEntry& orphan, NodeId adopter) const {
    return orphan.avoided_parents.back() != 0 ||
           (adopter != kNoNode && orphan.avoids_parent(entries_[adopter]));
  }

  bool can_move_to_front_end(NodeId orphan, NodeId parent) {
    return entries_[parent].health != Health::kSuspect || entries_[orphan].needs_live_parent ||
           ++front_end_orphan_count_ <= kMaxFrontEndLoadFactor * fan_out_;
  }

  // The adopter is at least as high as `parent`, so no cycle can form.
  NodeId choose_adopter(NodeId parent, size_t orphan_count, Candidates& candidates) {
    auto position = candidates.begin();
    if (position != candidates.end() && position->second == parent) ++position;
    if (position != candidates.end() && position->first < kMaxLoadFactor * fan_out_) {
      const auto [child_count, adopter] = *position;
      candidates.erase(position);
      candidates.emplace(child_count + orphan_count, adopter);
      return adopter;
    }
    for (NodeId ancestor = parents_[parent]; ancestor != kNoNode; ancestor = parents_[ancestor]) {
      uint32_t& child_count = subtrees_[ancestor].child_count;
      if (entries_[ancestor].has_failed() || child_count >= kMaxLoadFactor * fan_out_) continue;
      child_count += orphan_count;
      return ancestor;
    }
    return kNoNode;
  }

  std::span<const RosterEntry> entries_;
  size_t fan_out_;
  std::vector<NodeId> parents_;
  std::vector<Subtree> subtrees_;
  size_t front_end_orphan_count_ = 0;
};

}  // namespace

void TreePlan::ChildLists::build_lists(std::span<const NodeId> parents, std::span<const Vertex> vertices) {
  // A counting sort, with kNoNode + 1 as the key 0. Its second pass shifts the offsets into place.
  const auto get_key = [&](NodeId id) { return size_t{static_cast<NodeId>(parents[id] + 1)}; };
  offsets_.assign(parents.size() + 3, 0);
  for (NodeId id = 0; id < parents.size(); ++id) {
    if (vertices[id].has_joined) ++offsets_[get_key(id) + 2];
  }
  std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
  children_.resize(offsets_.back());
  for (NodeId id = 0; id < parents.size(); ++id) {
    if (vertices[id].has_joined) children_[offsets_[get_key(id) + 1]++] = id;
  }
}

std::span<const NodeId> TreePlan::ChildLists::get_children(NodeId parent) const {
  const size_t key = static_cast<NodeId>(parent + 1);
  return std::span(children_).subspan(offsets_[key], offsets_[key + 1] - offsets_[key]);
}

void TreePlan::update_vertex(NodeId id, const RosterEntry& entry) {
  const DaemonIdentity& identity = entry.identity;
  vertices_[id] = {.preference_index =
                       preference_indexes_.try_emplace(identity.preferred_parent, preference_indexes_.size())
                           .first->second,
                   .is_relay = identity.role == Role::kRelay,
                   .has_joined = entry.has_joined(),
                   .is_expected = identity.role == Role::kNode && identity.incarnation == 0 &&
                                  !entry.is_removed && identity.name != kUnknownNodesName};
  entry.has_joined() && entry.avoided_parents.front() != 0 ? cut_off_daemons_.insert(id)
                                                           : cut_off_daemons_.erase(id);
}

RoutePointer TreePlan::plan_tree(Roster& roster) {
  const auto entries = roster.get_entries();
  changed_daemons_ = roster.get_unplanned_daemons();
  changed_daemons_.insert_range(vertices_.size(), entries.size());
  roster.clear_unplanned_daemons();
  vertices_.resize(entries.size());
  changed_daemons_.for_each([&](uint64_t id) { update_vertex(static_cast<NodeId>(id), entries[id]); });
  std::vector<NodeId> preferred_parents(preference_indexes_.size());
  for (const auto& [name, index] : preference_indexes_) preferred_parents[index] = roster.find_daemon(name);
  healthy_tree_ = TreePlanner(roster, vertices_, std::move(preferred_parents), fan_out_).plan_tree();
  healthy_children_.build_lists(healthy_tree_.parents, vertices_);
  relays_.clear();
  for (NodeId id = 0; id < vertices_.size(); ++id) {
    if (vertices_[id].is_relay && vertices_[id].has_joined) relays_.push_back(id);
  }
  parents_.resize(entries.size(), kNoNode);
  routes_.resize(entries.size());
  return repair_tree(roster);
}

RoutePointer TreePlan::repair_tree(Roster& roster) {
  const auto entries = roster.get_entries();
  std::vector<NodeId> orphans;
  for (const NodeId relay : relays_) {
    if (entries[relay].has_failed()) {
      std::ranges::copy(healthy_children_.get_children(relay), std::back_inserter(orphans));
    } else if (slow_relays_.contains(relay)) {
      // A child on the same host is as slow, and its move would send more messages through that host's
      // network.
      std::ranges::copy_if(
          healthy_children_.get_children(relay), std::back_inserter(orphans), [&](NodeId id) {
            return get_host(entries[id].identity.address) != get_host(entries[relay].identity.address);
          });
    }
  }
  cut_off_daemons_.for_each([&](uint64_t id) {
    const NodeId parent = healthy_tree_.parents[id];
    if (parent != kNoNode && !entries[parent].has_failed() && entries[id].avoids_parent(entries[parent]))
      orphans.push_back(static_cast<NodeId>(id));
  });
  std::ranges::sort(orphans);
  orphans.erase(std::unique(orphans.begin(), orphans.end()), orphans.end());
  std::vector<NodeId> adopters = relays_;
  std::erase_if(adopters, [this](NodeId id) { return slow_relays_.contains(id); });
  const std::vector<NodeId> old_parents =
      std::exchange(parents_, OrphanMover(roster, fan_out_, healthy_tree_).move_orphans(orphans, adopters));
  children_.build_lists(parents_, vertices_);
  is_stale_.assign(parents_.size(), false);
  const auto invalidate_routes = [&](NodeId id) {
    roster.set_parent(id, parents_[id]);
    for (NodeId ancestor : {id, old_parents[id]}) {
      for (; ancestor != kNoNode && !is_stale_[ancestor]; ancestor = parents_[ancestor])
        is_stale_[ancestor] = true;
    }
  };
  changed_daemons_.for_each([&](uint64_t id) { invalidate_routes(static_cast<NodeId>(id)); });
  changed_daemons_.erase_range(0, kNoNode);
  for (NodeId id = 0; id < parents_.size(); ++id) {
    if (parents_[id] != old_parents[id]) invalidate_routes(id);
  }
  roster.count_plan();
  return seal_route({.children = build_children(roster, kNoNode)});
}

std::vector<RoutePointer> TreePlan::build_children(const Roster& roster, NodeId parent) {
  std::vector<RoutePointer> routes;
  routes.reserve(children_.get_children(parent).size());
  for (const NodeId id : children_.get_children(parent)) {
    RoutePointer& route = routes_[id];
    if (is_stale_[id]) {
      const RosterEntry& entry = roster.get_entries()[id];
      const DaemonIdentity& identity = entry.identity;
      std::vector<RoutePointer> children;
      if (identity.role == Role::kRelay) children = build_children(roster, id);
      if (!route || route->incarnation != identity.incarnation || route->children != children ||
          route->revival_count != entry.revival_count) {
        route = seal_route({id, identity.role, identity.incarnation, identity.address, std::move(children),
                            entry.revival_count});
      }
    }
    routes.push_back(route);
  }
  return routes;
}

}  // namespace tgfs
