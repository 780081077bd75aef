#include "filter/builtin/merged_stacks.h"

namespace tgfs {

void MergedStacks::take_content(uint32_t slot_index) {
  const std::span<ContentSlot> slots = collector_.get_contents();
  stacks_.resize(slots.size(), PrefixTree::kRoot);
  if (stacks_[slot_index] != PrefixTree::kRoot) return;
  const Bytes content = std::exchange(slots[slot_index].bytes, {});
  std::string_view frames = read_frames_(slot_index, content.view, buffer_);
  if (!frames.ends_with('\n')) frames = buffer_ = std::string(frames) + '\n';
  stacks_[slot_index] = tree_.insert_stack(frames);
}

void MergedStacks::select_content(uint32_t slot_index) {
  take_content(slot_index);
  tree_.select_stack(stacks_[slot_index]);
}

void MergedStacks::merge_available_contents() {
  const std::span<ContentSlot> slots = collector_.get_contents();
  stacks_.resize(slots.size(), PrefixTree::kRoot);
  for (uint32_t index = 0; index < slots.size(); ++index) {
    if (slots[index].state != ContentState::kAvailable) continue;
    // The front end may still omit the content and then admit it again.
    Bytes content = slots[index].bytes;
    take_content(index);
    slots[index].bytes = std::move(content);
  }
}

void MergedStacks::apply_limit() {
  if (std::exchange(is_limit_applied_, true)) return;
  const std::span<ContentSlot> slots = collector_.get_contents();
  stacks_.resize(slots.size(), PrefixTree::kRoot);
  clear_selection();
  for (uint32_t index = 0; index < slots.size(); ++index) {
    if (slots[index].state == ContentState::kAvailable) {
      select_content(index);
    } else {
      stacks_[index] = PrefixTree::kRoot;
    }
  }
  if (get_selected_bytes() <= max_bytes_) return;
  clear_selection();
  for (const uint32_t index : sort_by_priority(slots)) {
    if (slots[index].state == ContentState::kAvailable) select_content(index);
    if (get_selected_bytes() <= max_bytes_) continue;
    slots[index].state = ContentState::kOmitted;
    stacks_[index] = PrefixTree::kRoot;
  }
}

}  // namespace tgfs
