// The call-prefix tree of a report's classes, with one node for each run of frames without a branch.
#pragma once

#include "tgfs/stacks/report.h"

namespace tgfs::stacks {

// A maximal run of frames that the same classes pass through. Points into the classes.
struct TreeNode {
  std::span<const std::string> frames;
  uint64_t rank_count = 0;                   // Includes the descendants.
  RangeSet ranks;                            // Of those, at least the first `range_count` ranges.
  const StackClass* ending_class = nullptr;  // The class whose innermost frame is the last of `frames`.
  std::optional<size_t> parent;              // An earlier index.
  size_t depth = 0;
  bool is_last_child = true;
  bool has_children = false;
};

// Returns the nodes in preorder. Siblings are ordered by size, largest first.
std::vector<TreeNode> build_prefix_tree(const Report& report, size_t range_count);

}  // namespace tgfs::stacks
