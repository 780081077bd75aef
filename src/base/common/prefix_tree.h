// The call-prefix tree of a set of stacks.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <functional>
#include <list>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace tgfs {

// Stores each common prefix once. A segment is a maximal run of frames that the same stacks pass through.
class PrefixTree {
 public:
  using SegmentId = uint32_t;
  static constexpr SegmentId kRoot = 0;  // Has no frames.

  struct Segment {
    const char* data = "";
    uint32_t size = 0;
    SegmentId parent = kRoot;

    std::string_view get_frames() const { return {data, size}; }
  };

  PrefixTree() = default;
  PrefixTree(const PrefixTree&) = delete;
  PrefixTree& operator=(const PrefixTree&) = delete;

  // Each line of `stack` is a frame, outermost first, and ends with a newline. There is at least one. Returns
  // the segment at which it ends, which later insertions do not change.
  SegmentId insert_stack(std::string_view stack);

  // The selection is a set of stacks, whose tree has `get_selected_bytes` bytes of frames.
  void select_stack(SegmentId stack);
  void clear_selection();
  uint64_t get_selected_bytes() const { return selected_bytes_; }

  std::span<const Segment> get_segments() const { return segments_; }
  uint64_t get_frame_bytes() const { return frame_bytes_; }
  // Returns the memory that it holds besides the frames.
  uint64_t count_overhead_bytes() const {
    return segments_.capacity() * sizeof(Segment) + children_.capacity() * (sizeof(SegmentId) + 1);
  }

 private:
  // A segment's parent and first frame.
  using ChildKey = std::pair<SegmentId, std::string_view>;

  // The hash and equality of segments by their ChildKey.
  struct ByChildKey {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)

    const std::vector<Segment>* segments;

    ChildKey get_key(SegmentId id) const;
    static ChildKey get_key(const ChildKey& key) { return key; }
    size_t operator()(const auto& value) const { return absl::HashOf(get_key(value)); }
    bool operator()(const auto& left, const auto& right) const { return get_key(left) == get_key(right); }
  };

  SegmentId add_segment(Segment segment, bool is_selected);
  // Moves the first `size` bytes of a segment into a new parent, and returns that.
  SegmentId split_segment(SegmentId id, uint32_t size);
  const char* copy_frames(std::string_view frames);

  std::vector<Segment> segments_{Segment()};
  std::vector<bool> is_selected_{true};
  absl::flat_hash_set<SegmentId, ByChildKey, ByChildKey> children_{0, {&segments_}, {&segments_}};
  std::list<std::string> buffers_;  // None grows beyond its first capacity.
  uint64_t frame_bytes_ = 0;
  uint64_t selected_bytes_ = 0;
};

// One frame of a PrefixLayout.
struct PrefixNode {
  static constexpr uint32_t kNone = UINT32_MAX;

  std::string_view frame;
  uint32_t index = 0;  // In depth-first order.
  uint32_t parent = kNone;
  uint32_t member_count = 0;                 // Includes descendants.
  std::span<const uint32_t> stack_indexes;   // Of the stacks that pass through it or end at it.
  std::span<const uint32_t> ending_indexes;  // Of those that end at it, in ascending order.
  bool is_first_child = true;                // Roots count as siblings.
  bool is_last_child = true;
};

// Returns the number of members that have any of the stacks at `stack_indexes`.
using MemberCounter = std::function<uint64_t(std::span<const uint32_t> stack_indexes)>;

// The tree of some stacks of a PrefixTree, which outlives it, with larger siblings first.
class PrefixLayout {
 public:
  // About the memory for each segment and each stack.
  static constexpr size_t kBytesPerItem = 24;

  // An element of `stacks` that is PrefixTree::kRoot is left out.
  PrefixLayout(const PrefixTree& tree, std::span<const PrefixTree::SegmentId> stacks,
               const MemberCounter& count_members);

  // Visits the nodes in depth-first order.
  void visit_nodes(const std::function<void(const PrefixNode&)>& visit) const;

 private:
  struct Subtree {
    uint32_t first_stack = 0;  // In `stack_indexes_`. The stacks that end at the segment come first.
    uint32_t stack_count = 0;
    uint32_t ending_count = 0;
    uint32_t member_count = 0;
    uint32_t first_child = 0;  // In `children_`.
    uint32_t child_count = 0;
  };

  // Returns the root and the segments that have stacks, each after its parent.
  std::vector<PrefixTree::SegmentId> link_children(std::span<const PrefixTree::SegmentId> stacks);
  std::span<PrefixTree::SegmentId> get_children(PrefixTree::SegmentId id) {
    return std::span(children_).subspan(subtrees_[id].first_child, subtrees_[id].child_count);
  }

  std::span<const PrefixTree::Segment> segments_;
  std::vector<Subtree> subtrees_;  // By segment.
  std::vector<PrefixTree::SegmentId> children_;
  std::vector<uint32_t> stack_indexes_;
};

}  // namespace tgfs
