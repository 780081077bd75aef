#include "base/common/prefix_tree.h"

#include <algorithm>

namespace tgfs {
namespace {

// A node that is not in the output yet, with its stacks, whose first `prefix_size` bytes are equal.
struct PendingNode {
  PrefixNode node;
  std::span<const uint32_t> stack_indexes;
  size_t prefix_size = 0;
};

// Pushes a node for each distinct frame that follows `parent`, so that the largest is popped first.
void push_children(std::span<const std::string_view> stacks, const MemberCounter& count_members,
                   const PendingNode& parent, uint32_t parent_index, std::vector<PendingNode>& pending) {
  const size_t first_child = pending.size();
  const size_t offset = parent.prefix_size;
  for (auto indexes = parent.stack_indexes.subspan(parent.node.stack_index == PrefixNode::kNone ? 0 : 1);
       !indexes.empty();) {
    const std::string_view stack = stacks[indexes.front()];
    const std::string_view line = stack.substr(offset, stack.find('\n', offset) + 1 - offset);
    const auto end = std::partition_point(indexes.begin() + 1, indexes.end(), [&](uint32_t index) {
      return stacks[index].substr(offset).starts_with(line);
    });
    const std::span matches(indexes.begin(), end);
    const bool has_all_stacks =
        parent_index != PrefixNode::kNone && matches.size() == parent.stack_indexes.size();
    const uint64_t count = has_all_stacks ? parent.node.member_count : count_members(matches);
    PrefixNode node{line.substr(0, line.size() - 1), parent_index, static_cast<uint32_t>(count)};
    if (stack.size() == offset + line.size()) node.stack_index = matches.front();
    pending.push_back({node, matches, offset + line.size()});
    indexes = indexes.subspan(matches.size());
  }
  const std::span children = std::span(pending).subspan(first_child);
  std::ranges::sort(children, [](const PendingNode& left, const PendingNode& right) {
    return std::pair(left.node.member_count, right.stack_indexes.data()) <
           std::pair(right.node.member_count, left.stack_indexes.data());
  });
  for (PendingNode& child : children) {
    child.node.is_first_child = &child == &children.back();
    child.node.is_last_child = &child == &children.front();
  }
}

}  // namespace

std::vector<PrefixNode> build_prefix_tree(std::span<const std::string_view> stacks,
                                          const MemberCounter& count_members,
                                          const std::function<void(size_t)>& on_growth) {
  constexpr size_t kGrowthNodeCount = 4096;
  // In this order, the stacks with a common prefix are consecutive, and the shortest is first.
  std::vector<uint32_t> order;
  order.reserve(stacks.size());
  for (uint32_t index = 0; index < stacks.size(); ++index) {
    if (stacks[index].ends_with('\n')) order.push_back(index);
  }
  std::ranges::sort(order, {}, [stacks](uint32_t index) { return stacks[index]; });
  std::vector<PrefixNode> nodes;
  std::vector<PendingNode> pending;
  push_children(stacks, count_members, {.stack_indexes = order}, PrefixNode::kNone, pending);
  while (!pending.empty()) {
    const PendingNode current = pending.back();
    pending.pop_back();
    push_children(stacks, count_members, current, static_cast<uint32_t>(nodes.size()), pending);
    nodes.push_back(current.node);
    if (on_growth && nodes.size() % kGrowthNodeCount == 0) on_growth(kGrowthNodeCount);
  }
  return nodes;
}

}  // namespace tgfs
