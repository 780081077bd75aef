// The ranks of a class. Scattered ranks take megabytes as a result prints them, and most reports print them
// unchanged, so they are parsed only as far as they are needed.
#pragma once

#include <optional>

#include "base/common/bytes.h"
#include "tgfs/stacks/rank_names.h"

namespace tgfs::stacks {

class RankSet {
 public:
  RankSet(RangeSet values = {})
      : size_(values.size()), values_(std::move(values)) {}  // NOLINT(google-explicit-constructor)
  // `text` is an ascending list of `size` ranks.
  RankSet(Bytes text, uint64_t size) : size_(size), text_(std::move(text)) {}

  uint64_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  uint64_t front() const;
  uint64_t back() const;
  // If true, the sets are equal.
  bool has_text_of(const RankSet& other) const {
    return !text_.view.empty() && text_.view == other.text_.view;
  }

  const RangeSet& get_values() const;
  RangeSet select_below(uint64_t end) const;
  Bytes format_ranks(const RankNames& names) const;

 private:
  uint64_t size_;
  Bytes text_;
  mutable std::optional<RangeSet> values_;
};

}  // namespace tgfs::stacks
