// Renders a call-prefix tree in each format.
#pragma once

#include "base/common/prefix_tree.h"
#include "filter/output.h"

namespace tgfs {

// The stacks of a tree, and the members that have them.
struct TreeStacks {
  const PrefixTree& tree;
  std::span<const PrefixTree::SegmentId> stacks;  // As for PrefixLayout.
  MemberCounter count_members;
  MemberCounter count_threads;  // Empty if each member has one stack.
  // Returns the members of the stacks that end at one node. Called once for each such node.
  std::function<FoldedMembers(std::span<const uint32_t> stack_indexes)> take_members;
  bool prunes_function_ids = false;
};

void render_tree(const TreeStacks& stacks, Format format, Output& output);

}  // namespace tgfs
