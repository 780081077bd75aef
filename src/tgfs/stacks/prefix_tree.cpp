#include "tgfs/stacks/prefix_tree.h"

#include <algorithm>
#include <map>

#include "tgfs/stacks/range_union.h"

namespace tgfs::stacks {
namespace {

using ClassList = std::vector<const StackClass*>;

struct PendingNode {
  TreeNode node;
  ClassList classes;
  size_t end_index = 0;  // The index after the node's last frame, in the frames of each class.
  uint64_t rank_count = 0;
};

// All `classes` have equal frames up to and including `frame_index`.
PendingNode make_node(ClassList classes, size_t frame_index) {
  auto frames = std::span(classes.front()->frames).subspan(frame_index);
  RangeUnion ranks;
  for (const StackClass* stack_class : classes) {
    const auto other = std::span(stack_class->frames).subspan(frame_index);
    frames = {frames.begin(), std::mismatch(frames.begin(), frames.end(), other.begin(), other.end()).first};
    ranks.add_set(stack_class->ranks);
  }
  PendingNode pending{{frames, ranks.build_set()}, std::move(classes), frame_index + frames.size()};
  pending.rank_count = pending.node.ranks.size();
  for (const StackClass* stack_class : pending.classes) {
    if (stack_class->frames.size() == pending.end_index) pending.node.ending_class = stack_class;
  }
  std::erase(pending.classes, pending.node.ending_class);
  pending.node.has_children = !pending.classes.empty();
  return pending;
}

// Returns one node for each distinct frame at `frame_index`, smallest first.
std::vector<PendingNode> make_siblings(const ClassList& classes, size_t frame_index) {
  std::map<std::string_view, ClassList, std::greater<>> classes_by_frame;
  for (const StackClass* stack_class : classes)
    classes_by_frame[stack_class->frames[frame_index]].push_back(stack_class);
  std::vector<PendingNode> siblings;
  for (auto& [frame, frame_classes] : classes_by_frame)
    siblings.push_back(make_node(std::move(frame_classes), frame_index));
  std::stable_sort(siblings.begin(), siblings.end(),
                   [](const auto& left, const auto& right) { return left.rank_count < right.rank_count; });
  for (size_t index = 1; index < siblings.size(); ++index) siblings[index].node.is_last_child = false;
  return siblings;
}

}  // namespace

std::vector<TreeNode> build_prefix_tree(const std::vector<StackClass>& classes) {
  ClassList all_classes;
  for (const StackClass& stack_class : classes) all_classes.push_back(&stack_class);
  std::vector<TreeNode> nodes;
  for (std::vector<PendingNode> pending = make_siblings(all_classes, 0); !pending.empty();) {
    PendingNode current = std::move(pending.back());
    pending.pop_back();
    for (PendingNode& child : make_siblings(current.classes, current.end_index)) {
      child.node.parent = nodes.size();
      child.node.depth = current.node.depth + 1;
      pending.push_back(std::move(child));
    }
    nodes.push_back(std::move(current.node));
  }
  return nodes;
}

}  // namespace tgfs::stacks
