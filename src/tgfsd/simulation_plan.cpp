#include "tgfsd/simulation_plan.h"

#include <optional>
#include <set>

#include "base/common/parsing.h"
#include "base/sets/balanced_tree.h"
#include "base/sets/name_set.h"

namespace tgfs {
namespace {

constexpr std::string_view kRelayPrefix = "relay";
constexpr uint32_t kMaxSpareRelayCount = 1024;

// Numbers the daemons level by level from the top, so the relays come before the nodes.
class BalancedTree {
 public:
  BalancedTree(uint32_t node_count, uint32_t fan_out)
      : level_sizes_(compute_level_sizes(node_count, fan_out)),
        relay_count_(count_inner_vertices(node_count, fan_out)) {}

  uint32_t get_node_position(uint32_t node_index) const { return relay_count_ + node_index; }

  Result<uint32_t> find_position(const std::string& name) const {
    const auto node_index = parse_simulated_node_name(name);
    if (node_index && *node_index < level_sizes_.back()) return get_node_position(*node_index);
    if (name.starts_with(kRelayPrefix)) {
      const auto position = parse_unsigned<uint32_t>(name.substr(kRelayPrefix.size()));
      if (position && *position < relay_count_ && name == get_name(*position)) return *position;
    }
    return make_error(
        EINVAL, "the simulated cluster has no daemon '{}': it has {} nodes (simN) and {} relays (relayN)",
        name, level_sizes_.back(), relay_count_);
  }

  std::optional<uint32_t> find_parent(uint32_t position) const {
    uint32_t parent_level_start = 0;
    for (size_t level = 1; level < level_sizes_.size(); ++level) {
      const uint32_t level_start = parent_level_start + level_sizes_[level - 1];
      if (position >= level_start && position < level_start + level_sizes_[level]) {
        return parent_level_start +
               find_group(position - level_start, level_sizes_[level], level_sizes_[level - 1]);
      }
      parent_level_start = level_start;
    }
    return std::nullopt;
  }

  PlannedDaemon describe_daemon(uint32_t position) const {
    PlannedDaemon daemon{.name = get_name(position),
                         .role = position < relay_count_ ? Role::kRelay : Role::kNode};
    if (const auto parent = find_parent(position)) daemon.preferred_parent = get_name(*parent);
    if (daemon.role == Role::kNode) daemon.node_index = position - relay_count_;
    return daemon;
  }

 private:
  std::string get_name(uint32_t position) const {
    if (position < relay_count_) return fmt::format("{}{}", kRelayPrefix, position);
    return get_simulated_node_name(position - relay_count_);
  }

  std::vector<size_t> level_sizes_;
  uint32_t relay_count_;
};

Result<std::set<uint32_t>> select_positions(const BalancedTree& tree, const Workload& workload,
                                            const std::string& daemon_set) {
  std::set<uint32_t> positions;
  if (daemon_set.empty()) {
    for (uint32_t node_index = 0; node_index < workload.initial_node_count; ++node_index) {
      std::optional<uint32_t> position = tree.get_node_position(node_index);
      while (position && positions.insert(*position).second) position = tree.find_parent(*position);
    }
    return positions;
  }
  const auto names = NameSet::parse(daemon_set);
  if (!names) return forward_error(names);
  for (const std::string& name : names->expand()) {
    const auto position = tree.find_position(name);
    if (!position) return forward_error(position);
    positions.insert(*position);
  }
  return positions;
}

}  // namespace

Result<std::vector<PlannedDaemon>> plan_simulation(const Workload& workload, const DaemonOptions& options) {
  if (options.spare_relay_count > kMaxSpareRelayCount) {
    return make_error(EINVAL, "--spare-relays must be at most {}, got {}", kMaxSpareRelayCount,
                      options.spare_relay_count);
  }
  const bool has_local_relay = !options.local_relay.empty();
  const BalancedTree tree(workload.node_count, has_local_relay ? workload.node_count : options.fan_out);
  const auto positions = select_positions(tree, workload, options.daemon_set);
  if (!positions) return forward_error(positions);
  std::vector<PlannedDaemon> daemons;
  for (uint32_t index = 0; index < options.spare_relay_count; ++index) {
    daemons.push_back({.name = fmt::format("{}-spare{}", options.local_relay, index), .role = Role::kRelay});
  }
  const size_t local_relay_count =
      has_local_relay ? std::max<size_t>(1, (positions->size() + options.fan_out - 1) / options.fan_out) : 0;
  for (size_t index = 0; index < local_relay_count; ++index) {
    daemons.push_back(
        {.name = index == 0 ? options.local_relay : fmt::format("{}-{}", options.local_relay, index),
         .role = Role::kRelay});
  }
  size_t node_count = 0;
  for (const uint32_t position : *positions) {
    daemons.push_back(tree.describe_daemon(position));
    if (has_local_relay)
      daemons.back().preferred_parent =
          daemons[options.spare_relay_count + node_count++ / options.fan_out].name;
  }
  return daemons;
}

}  // namespace tgfs
