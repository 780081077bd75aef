#include "tgfs/stacks/prefix_tree.h"

#include <numeric>
#include <utility>

#include "base/common/prefix_tree.h"
#include "tgfs/stacks/range_union.h"

namespace tgfs::stacks {
namespace {

constexpr uint32_t kNone = PrefixNode::kNone;

// The nodes' `frame` fields are not valid.
std::vector<PrefixNode> build_frame_tree(const std::vector<StackClass>& classes) {
  std::vector<std::string> texts;
  for (const StackClass& stack_class : classes)
    texts.push_back(fmt::format("{}\n", fmt::join(stack_class.frames, "\n")));
  const std::vector<std::string_view> stacks(texts.begin(), texts.end());
  // After one sample of one thread, the classes are disjoint and their sizes add up.
  RangeUnion all_ranks;
  std::vector<uint64_t> sizes;
  for (const StackClass& stack_class : classes) {
    all_ranks.add_set(stack_class.ranks);
    sizes.push_back(stack_class.ranks.size());
  }
  const bool are_disjoint = all_ranks.take_set().size() == std::reduce(sizes.begin(), sizes.end());
  return tgfs::build_prefix_tree(stacks, [&](std::span<const uint32_t> indexes) {
    if (are_disjoint)
      return std::transform_reduce(indexes.begin(), indexes.end(), uint64_t{0}, std::plus(),
                                   [&](uint32_t index) { return sizes[index]; });
    RangeUnion ranks;
    for (const uint32_t index : indexes) ranks.add_set(classes[index].ranks);
    return ranks.take_set().size();
  });
}

// Sets `frames` and `ranks`. A node's frames are those from its element of `frame_ranges` in any class below
// it.
void fill_nodes(std::span<TreeNode> nodes, std::span<const Range> frame_ranges) {
  std::vector<RangeUnion> ranks(nodes.size());
  const StackClass* next_class = nullptr;  // In preorder, the first class at or after a node is below it.
  for (size_t index = nodes.size(); index-- > 0;) {
    TreeNode& node = nodes[index];
    if (node.ending_class != nullptr) {
      next_class = node.ending_class;
      ranks[index].add_set(next_class->ranks);
    }
    const Range range = frame_ranges[index];
    node.frames = std::span(next_class->frames).subspan(range.begin, range.end - range.begin);
    node.ranks = std::exchange(ranks[index], {}).take_set();
    if (node.parent) ranks[*node.parent].add_set(node.ranks);
  }
}

}  // namespace

std::vector<TreeNode> build_prefix_tree(const std::vector<StackClass>& classes) {
  std::vector<TreeNode> nodes;
  std::vector<Range> frame_ranges;
  std::vector<size_t> node_indexes;  // For each frame.
  for (const PrefixNode& frame : build_frame_tree(classes)) {
    const bool is_only_child = frame.parent != kNone && frame.is_first_child && frame.is_last_child;
    if (!is_only_child || nodes.back().ending_class != nullptr) {
      TreeNode node{.is_last_child = frame.is_last_child};
      uint64_t first_frame = 0;
      if (frame.parent != kNone) {
        const size_t parent = node_indexes[frame.parent];
        nodes[parent].has_children = true;
        node.parent = parent;
        node.depth = nodes[parent].depth + 1;
        first_frame = frame_ranges[parent].end;
      }
      nodes.push_back(std::move(node));
      frame_ranges.push_back({first_frame, first_frame});
    }
    ++frame_ranges.back().end;
    if (frame.stack_index != kNone) nodes.back().ending_class = &classes[frame.stack_index];
    node_indexes.push_back(nodes.size() - 1);
  }
  fill_nodes(nodes, frame_ranges);
  return nodes;
}

}  // namespace tgfs::stacks
