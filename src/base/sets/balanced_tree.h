// The shape of every balanced tree: of relays, of a simulated cluster, and of ssh logins.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace tgfs {

// Returns the number of vertices at each level of the lowest tree with `leaf_count` leaves, from the root's
// children to the leaves. `fan_out` is at least 2.
std::vector<size_t> compute_level_sizes(size_t leaf_count, size_t fan_out);

// Returns the number of inner vertices of that tree, without its root.
size_t count_inner_vertices(size_t leaf_count, size_t fan_out);

// Splits `items` into `group_count` contiguous groups, whose sizes differ by at most 1.
template <typename Item>
std::vector<std::span<const Item>> split_evenly(const std::vector<Item>& items, size_t group_count) {
  const auto get_begin = [&](size_t group) {
    return items.begin() + (group * items.size() + group_count - 1) / group_count;
  };
  std::vector<std::span<const Item>> groups;
  for (size_t group = 0; group < group_count; ++group)
    groups.emplace_back(get_begin(group), get_begin(group + 1));
  return groups;
}

// Returns the group in which split_evenly puts the item `index`.
constexpr size_t find_group(size_t index, size_t item_count, size_t group_count) {
  return index * group_count / item_count;
}

}  // namespace tgfs
