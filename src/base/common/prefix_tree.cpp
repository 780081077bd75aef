#include "base/common/prefix_tree.h"

#include <algorithm>

#include "base/common/common_prefix.h"
#include "base/common/lines.h"

namespace tgfs {
namespace {

using SegmentId = PrefixTree::SegmentId;

std::string_view get_first_frame(std::string_view frames) { return frames.substr(0, frames.find('\n')); }

}  // namespace

PrefixTree::ChildKey PrefixTree::ByChildKey::get_key(SegmentId id) const {
  return {(*segments)[id].parent, get_first_frame((*segments)[id].get_frames())};
}

SegmentId PrefixTree::insert_stack(std::string_view stack) {
  SegmentId id = kRoot;
  while (!stack.empty()) {
    const auto child = children_.find(ChildKey(id, get_first_frame(stack)));
    if (child == children_.end())
      return add_segment({copy_frames(stack), static_cast<uint32_t>(stack.size()), id},
                         /*is_selected=*/false);
    const std::string_view frames = segments_[*child].get_frames();
    const size_t size = frames.rfind('\n', measure_common_prefix(frames, stack) - 1) + 1;
    id = size == frames.size() ? *child : split_segment(*child, size);
    stack.remove_prefix(size);
  }
  return id;
}

SegmentId PrefixTree::add_segment(Segment segment, bool is_selected) {
  const auto id = static_cast<SegmentId>(segments_.size());
  segments_.push_back(segment);
  is_selected_.push_back(is_selected);
  children_.insert(id);
  return id;
}

SegmentId PrefixTree::split_segment(SegmentId id, uint32_t size) {
  const Segment whole = segments_[id];
  children_.erase(id);
  const SegmentId parent = add_segment({whole.data, size, whole.parent}, is_selected_[id]);
  segments_[id] = {whole.data + size, whole.size - size, parent};
  children_.insert(id);
  return parent;
}

const char* PrefixTree::copy_frames(std::string_view frames) {
  constexpr size_t kBufferBytes = 64 << 10;
  frame_bytes_ += frames.size();
  if (frames.size() > kBufferBytes / 8) return buffers_.emplace_front(frames).data();
  if (buffers_.empty() || buffers_.back().capacity() - buffers_.back().size() < frames.size())
    buffers_.emplace_back().reserve(kBufferBytes);
  std::string& buffer = buffers_.back().append(frames);
  return buffer.data() + buffer.size() - frames.size();
}

void PrefixTree::select_stack(SegmentId stack) {
  for (SegmentId id = stack; !is_selected_[id]; id = segments_[id].parent) {
    is_selected_[id] = true;
    selected_bytes_ += segments_[id].size;
  }
}

void PrefixTree::clear_selection() {
  std::fill(is_selected_.begin() + 1, is_selected_.end(), false);
  selected_bytes_ = 0;
}

PrefixLayout::PrefixLayout(const PrefixTree& tree, std::span<const SegmentId> stacks,
                           const MemberCounter& count_members)
    : segments_(tree.get_segments()), subtrees_(segments_.size()) {
  const std::vector<SegmentId> order = link_children(stacks);
  for (size_t index = order.size(); --index > 0;)
    subtrees_[segments_[order[index]].parent].stack_count += subtrees_[order[index]].stack_count;
  for (const SegmentId id : order) {
    Subtree& subtree = subtrees_[id];
    uint32_t next_stack = subtree.first_stack + std::exchange(subtree.ending_count, 0);
    for (const SegmentId child : get_children(id))
      subtrees_[child].first_stack = std::exchange(next_stack, next_stack + subtrees_[child].stack_count);
  }
  stack_indexes_.resize(subtrees_.front().stack_count);
  for (uint32_t index = 0; index < stacks.size(); ++index) {
    Subtree& subtree = subtrees_[stacks[index]];
    if (stacks[index] != PrefixTree::kRoot)
      stack_indexes_[subtree.first_stack + subtree.ending_count++] = index;
  }
  for (const SegmentId id : std::span(order).subspan(1)) {
    Subtree& subtree = subtrees_[id];
    subtree.member_count =
        count_members(std::span(stack_indexes_).subspan(subtree.first_stack, subtree.stack_count));
  }
  for (const SegmentId id : order) {
    std::ranges::sort(get_children(id), {}, [this](SegmentId child) {
      return std::pair(~subtrees_[child].member_count, segments_[child].get_frames());
    });
  }
}

std::vector<SegmentId> PrefixLayout::link_children(std::span<const SegmentId> stacks) {
  std::vector<bool> has_stacks(segments_.size());
  for (const SegmentId stack : stacks) {
    if (stack == PrefixTree::kRoot) continue;
    subtrees_[stack].stack_count = ++subtrees_[stack].ending_count;
    for (SegmentId id = stack; id != PrefixTree::kRoot && !has_stacks[id]; id = segments_[id].parent) {
      has_stacks[id] = true;
      ++subtrees_[segments_[id].parent].child_count;
    }
  }
  uint32_t child_count = 0;
  for (Subtree& subtree : subtrees_)
    subtree.first_child = std::exchange(child_count, child_count + std::exchange(subtree.child_count, 0));
  children_.resize(child_count);
  for (SegmentId id = 1; id < segments_.size(); ++id) {
    Subtree& parent = subtrees_[segments_[id].parent];
    if (has_stacks[id]) children_[parent.first_child + parent.child_count++] = id;
  }
  std::vector<SegmentId> order{PrefixTree::kRoot};
  order.reserve(child_count + 1);
  for (size_t index = 0; index < order.size(); ++index)
    std::ranges::copy(get_children(order[index]), std::back_inserter(order));
  return order;
}

void PrefixLayout::visit_nodes(const std::function<void(const PrefixNode&)>& visit) const {
  struct Level {
    SegmentId id = PrefixTree::kRoot;
    uint32_t last_node = PrefixNode::kNone;
    uint32_t visited_count = 0;  // Of its children.
  };
  uint32_t node_count = 0;
  for (std::vector<Level> path(1); !path.empty();) {
    Level& level = path.back();
    const Subtree& parent = subtrees_[level.id];
    if (level.visited_count == parent.child_count) {
      path.pop_back();
      continue;
    }
    const SegmentId id = children_[parent.first_child + level.visited_count++];
    const Subtree& subtree = subtrees_[id];
    PrefixNode node{
        .parent = level.last_node,
        .member_count = subtree.member_count,
        .stack_indexes = std::span(stack_indexes_).subspan(subtree.first_stack, subtree.stack_count),
        .is_first_child = level.visited_count == 1,
        .is_last_child = level.visited_count == parent.child_count};
    for (std::string_view frames = segments_[id].get_frames(); !frames.empty();) {
      node.frame = take_line(frames);
      node.index = node_count++;
      if (frames.empty()) node.ending_indexes = node.stack_indexes.first(subtree.ending_count);
      visit(node);
      node.parent = node.index;
      node.is_first_child = node.is_last_child = true;
    }
    path.push_back({id, node.index});
  }
}

}  // namespace tgfs
