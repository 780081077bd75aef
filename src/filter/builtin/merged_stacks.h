// The contents of a collector as a prefix tree of stacks.
#pragma once

#include "base/common/prefix_tree.h"
#include "filter/filter.h"

namespace tgfs {

class MergedStacks final : public ContentMerger {
 public:
  // Returns the frames of a slot's content, and may keep them in `buffer`.
  using FrameReader =
      std::function<std::string_view(uint32_t slot_index, std::string_view content, std::string& buffer)>;

  // `collector` owns this object.
  MergedStacks(Collector& collector, uint64_t max_bytes, FrameReader read_frames)
      : collector_(collector), max_bytes_(max_bytes), read_frames_(std::move(read_frames)) {}

  void take_content(uint32_t slot_index) override;
  void select_content(uint32_t slot_index) override;
  void clear_selection() override { tree_.clear_selection(); }
  uint64_t get_selected_bytes() const override { return tree_.get_selected_bytes(); }
  uint64_t get_stored_bytes() const override { return tree_.get_frame_bytes(); }

  void merge_available_contents();
  // Also omits the contents that `max_bytes` does not keep. Follows the last change to a slot.
  void apply_limit();
  const PrefixTree& get_tree() const { return tree_; }
  // By slot, after either of those. After the latter, a slot that is not available has PrefixTree::kRoot.
  std::span<const PrefixTree::SegmentId> get_stacks() const { return stacks_; }

  uint64_t count_overhead_bytes() const {
    return tree_.count_overhead_bytes() + stacks_.capacity() * sizeof(PrefixTree::SegmentId);
  }

 private:
  Collector& collector_;
  uint64_t max_bytes_;
  FrameReader read_frames_;
  PrefixTree tree_;
  std::vector<PrefixTree::SegmentId> stacks_;
  std::string buffer_;
  bool is_limit_applied_ = false;
};

}  // namespace tgfs
