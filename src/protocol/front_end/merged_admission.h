// Chooses the contents to fetch for a collector that merges them. Their merged size is known only afterward,
// so it admits them one by one until that size exceeds `max_bytes`. The collector then omits the excess.
#pragma once

#include "filter/filter.h"

namespace tgfs {

class MergedAdmission {
 public:
  MergedAdmission(Collector& collector, ContentMerger& merger, uint64_t max_bytes)
      : collector_(collector), merger_(merger), max_bytes_(max_bytes) {}

  // Follows each new state. Only with `may_omit` does it choose among contents that exceed `max_bytes`.
  void add_new_contents(bool may_omit);
  // Returns a kMissing slot to fetch, unless there is none or `max_bytes` is exceeded.
  std::optional<uint32_t> admit_next_content();
  // Merges an admitted content that has become available.
  void merge_content(uint32_t slot_index);
  // Returns the size of the merged contents, and of the admitted ones that have not arrived.
  uint64_t count_held_bytes() const { return merger_.get_stored_bytes() + pending_bytes_; }

 private:
  void sort_contents();

  Collector& collector_;
  ContentMerger& merger_;
  uint64_t max_bytes_;
  // The slots in the order of their arrival, or by priority once they have exceeded `max_bytes`.
  std::vector<uint32_t> order_;
  size_t next_position_ = 0;
  // By slot: whether it is before `next_position_`. Invariant: the merger's selection has no other slot.
  std::vector<bool> is_visited_;
  std::vector<bool> is_admitted_;
  uint64_t pending_bytes_ = 0;
  bool may_omit_ = false;
  bool is_sorted_ = false;
};

}  // namespace tgfs
