#include "tgfs/stacks/prefix_tree.h"

#include <numeric>
#include <utility>

#include "base/common/prefix_tree.h"
#include "base/sets/range_union.h"

namespace tgfs::stacks {
namespace {

constexpr uint32_t kNone = PrefixNode::kNone;

// Adds the classes to `tree`.
PrefixLayout build_frame_tree(PrefixTree& tree, const std::vector<StackClass>& classes, bool are_disjoint) {
  std::vector<PrefixTree::SegmentId> stacks;
  for (const StackClass& stack_class : classes)
    stacks.push_back(tree.insert_stack(fmt::format("{}\n", fmt::join(stack_class.frames, "\n"))));
  return PrefixLayout(tree, stacks, [&](std::span<const uint32_t> indexes) {
    if (are_disjoint)
      return std::transform_reduce(indexes.begin(), indexes.end(), uint64_t{0}, std::plus(),
                                   [&](uint32_t index) { return classes[index].ranks.size(); });
    RangeUnion ranks;
    for (const uint32_t index : indexes) ranks.add_set(classes[index].ranks.get_values());
    return ranks.take_set().size();
  });
}

// Sets `frames`. A node's frames are those from its element of `frame_ranges` in any class below it.
void fill_frames(std::span<TreeNode> nodes, std::span<const Range> frame_ranges) {
  const StackClass* next_class = nullptr;  // In preorder, the first class at or after a node is below it.
  for (size_t index = nodes.size(); index-- > 0;) {
    TreeNode& node = nodes[index];
    if (node.ending_class != nullptr) next_class = node.ending_class;
    const Range range = frame_ranges[index];
    node.frames = std::span(next_class->frames).subspan(range.begin, range.end - range.begin);
  }
}

// Returns the ranks below `end` of the classes that end at `nodes`.
RangeSet unite_classes(std::span<const TreeNode> nodes, uint64_t end) {
  RangeUnion ranks;
  for (const TreeNode& node : nodes) {
    if (node.ending_class != nullptr && node.ending_class->ranks.front() < end)
      ranks.add_set(node.ending_class->ranks.select_below(end));
  }
  return ranks.take_set();
}

// Examines ever more ranks, until they have `range_count` ranges. A node with nearly all ranks has few
// ranges, which the other classes tell more cheaply: it passes `all_ranks`, which the classes partition.
RangeSet find_first_ranges(std::span<const TreeNode> nodes, size_t index, const RangeSet* all_ranks,
                           size_t range_count) {
  size_t end_index = index + 1;
  while (end_index < nodes.size() && nodes[end_index].depth > nodes[index].depth) ++end_index;
  const auto subtree = nodes.subspan(index, end_index - index);
  Range bounds{UINT64_MAX, 0};
  for (const TreeNode& node : subtree) {
    if (node.ending_class == nullptr) continue;
    bounds = {std::min(bounds.begin, node.ending_class->ranks.front()),
              std::max(bounds.end, node.ending_class->ranks.back() + 1)};
  }
  const uint64_t rank_count = nodes[index].rank_count;
  if (bounds.end - bounds.begin == rank_count) return RangeSet::from_range(bounds.begin, bounds.end);
  for (uint64_t size = 256;; size *= 8) {
    const uint64_t end =
        size >= bounds.end - bounds.begin || rank_count <= range_count ? bounds.end : bounds.begin + size;
    RangeSet ranks = all_ranks != nullptr ? (*all_ranks & RangeSet::from_range(0, end)) -
                                                unite_classes(nodes.first(index), end) -
                                                unite_classes(nodes.subspan(end_index), end)
                                          : unite_classes(subtree, end);
    if (end == bounds.end || ranks.get_ranges().size() > range_count) return ranks;
  }
}

}  // namespace

std::vector<TreeNode> build_prefix_tree(const Report& report, size_t range_count) {
  const std::vector<StackClass>& classes = report.classes;
  // The classes cover the sampled ranks. After one sample of one thread, they are also disjoint.
  uint64_t size_sum = 0;
  for (const StackClass& stack_class : classes) size_sum += stack_class.ranks.size();
  const bool are_disjoint = size_sum == report.sampled_ranks.size();

  std::vector<TreeNode> nodes;
  std::vector<Range> frame_ranges;
  std::vector<size_t> node_indexes;  // For each frame.
  PrefixTree tree;
  build_frame_tree(tree, classes, are_disjoint).visit_nodes([&](const PrefixNode& frame) {
    const bool is_only_child = frame.parent != kNone && frame.is_first_child && frame.is_last_child;
    if (!is_only_child || nodes.back().ending_class != nullptr) {
      TreeNode node{.rank_count = frame.member_count, .is_last_child = frame.is_last_child};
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
    if (!frame.ending_indexes.empty()) nodes.back().ending_class = &classes[frame.ending_indexes.front()];
    node_indexes.push_back(nodes.size() - 1);
  });
  fill_frames(nodes, frame_ranges);
  for (size_t index = 0; range_count > 0 && index < nodes.size(); ++index) {
    const bool is_majority = are_disjoint && 2 * nodes[index].rank_count > size_sum;
    nodes[index].ranks =
        find_first_ranges(nodes, index, is_majority ? &report.sampled_ranks : nullptr, range_count);
  }
  return nodes;
}

}  // namespace tgfs::stacks
