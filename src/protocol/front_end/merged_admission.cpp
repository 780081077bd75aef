#include "protocol/front_end/merged_admission.h"

namespace tgfs {

void MergedAdmission::add_new_contents(bool may_omit) {
  may_omit_ = may_omit;
  is_sorted_ = false;  // A state can also add members to an earlier content.
  const size_t slot_count = collector_.get_contents().size();
  while (order_.size() < slot_count) order_.push_back(order_.size());
  is_visited_.resize(slot_count);
  is_admitted_.resize(slot_count);
}

// Decides every content anew, so that the order of the replies has no effect.
void MergedAdmission::sort_contents() {
  order_ = sort_by_priority(collector_.get_contents());
  next_position_ = 0;
  is_visited_.assign(order_.size(), false);
  is_sorted_ = true;
  merger_.clear_selection();
}

std::optional<uint32_t> MergedAdmission::admit_next_content() {
  while (true) {
    if (merger_.get_selected_bytes() > max_bytes_) {
      if (is_sorted_ || !may_omit_) return std::nullopt;
      sort_contents();
    }
    if (next_position_ == order_.size()) return std::nullopt;
    const uint32_t index = order_[next_position_++];
    is_visited_[index] = true;
    ContentSlot& slot = collector_.get_contents()[index];
    if (slot.size > max_bytes_) slot.state = ContentState::kOmitted;
    if (slot.state == ContentState::kAvailable) merger_.select_content(index);
    if (slot.state != ContentState::kMissing || is_admitted_[index]) continue;
    is_admitted_[index] = true;
    pending_bytes_ += slot.size;
    return index;
  }
}

void MergedAdmission::merge_content(uint32_t slot_index) {
  pending_bytes_ -= collector_.get_contents()[slot_index].size;
  merger_.take_content(slot_index);
  if (is_visited_[slot_index]) merger_.select_content(slot_index);
}

}  // namespace tgfs
