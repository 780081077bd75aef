#include "base/sets/balanced_tree.h"

#include <numeric>

namespace tgfs {

std::vector<size_t> compute_level_sizes(size_t leaf_count, size_t fan_out) {
  std::vector<size_t> sizes{leaf_count};
  while (sizes.front() > fan_out) sizes.insert(sizes.begin(), (sizes.front() + fan_out - 1) / fan_out);
  return sizes;
}

size_t count_inner_vertices(size_t leaf_count, size_t fan_out) {
  const std::vector<size_t> sizes = compute_level_sizes(leaf_count, fan_out);
  return std::accumulate(sizes.begin(), sizes.end() - 1, size_t{0});
}

}  // namespace tgfs
