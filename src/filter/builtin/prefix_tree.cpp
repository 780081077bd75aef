#include "filter/builtin/prefix_tree.h"

#include <algorithm>

namespace tgfs {
namespace {

// In content order, the stacks with a common prefix are consecutive.
struct SortedStack {
  std::string_view content;
  uint32_t class_index = 0;
  Range cumulative_members;  // The member count of all earlier stacks, without and with this one.
};

// A node that is not in the output yet, with its stacks, whose first `prefix_size` bytes are equal.
struct PendingNode {
  PrefixNode node;
  std::span<const SortedStack> stacks;
  size_t prefix_size = 0;
};

std::vector<SortedStack> sort_stacks(std::span<const ContentClass> classes) {
  std::vector<SortedStack> stacks;
  stacks.reserve(classes.size());
  for (uint32_t index = 0; index < classes.size(); ++index) {
    if (classes[index].content.ends_with('\n')) stacks.push_back({classes[index].content, index});
  }
  std::ranges::sort(stacks, {}, &SortedStack::content);
  uint64_t member_count = 0;
  for (SortedStack& stack : stacks) {
    stack.cumulative_members = {member_count, member_count + classes[stack.class_index].member_count};
    member_count = stack.cumulative_members.end;
  }
  return stacks;
}

// Pushes a node for each distinct frame at `offset` in `stacks`, so that the largest is popped first.
void push_children(std::vector<PendingNode>& pending, uint32_t parent, std::span<const SortedStack> stacks,
                   size_t offset) {
  const size_t first_child = pending.size();
  while (!stacks.empty()) {
    const std::string_view content = stacks.front().content;
    const std::string_view line = content.substr(offset, content.find('\n', offset) + 1 - offset);
    const auto end = std::partition_point(stacks.begin() + 1, stacks.end(), [&](const SortedStack& stack) {
      return stack.content.substr(offset).starts_with(line);
    });
    const std::span matches(stacks.begin(), end);
    const uint64_t count = matches.back().cumulative_members.end - matches.front().cumulative_members.begin;
    const PrefixNode node{line.substr(0, line.size() - 1), parent, static_cast<uint32_t>(count)};
    pending.push_back({node, matches, offset + line.size()});
    stacks = stacks.subspan(matches.size());
  }
  const std::span children = std::span(pending).subspan(first_child);
  std::ranges::sort(children, [](const PendingNode& left, const PendingNode& right) {
    return std::pair(left.node.member_count, right.stacks.data()) <
           std::pair(right.node.member_count, left.stacks.data());
  });
  for (PendingNode& child : children) {
    child.node.is_first_child = &child == &children.back();
    child.node.is_last_child = &child == &children.front();
  }
}

}  // namespace

std::vector<PrefixNode> build_prefix_tree(std::span<const ContentClass> classes) {
  const std::vector<SortedStack> stacks = sort_stacks(classes);
  std::vector<PrefixNode> nodes;
  std::vector<PendingNode> pending;
  push_children(pending, PrefixNode::kNone, stacks, 0);
  while (!pending.empty()) {
    PendingNode current = pending.back();
    pending.pop_back();
    if (current.stacks.front().content.size() == current.prefix_size) {
      current.node.class_index = current.stacks.front().class_index;
      current.stacks = current.stacks.subspan(1);
    }
    push_children(pending, static_cast<uint32_t>(nodes.size()), current.stacks, current.prefix_size);
    nodes.push_back(current.node);
  }
  return nodes;
}

}  // namespace tgfs
