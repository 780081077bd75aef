// The union of many sets in O(n log n), where repeated `|=` is quadratic.
#pragma once

#include <vector>

#include "base/sets/range_set.h"

namespace tgfs {

class RangeUnion {
 public:
  void add_set(RangeSet values) {
    // Merges sets of similar size, so `parts_` has a logarithmic length.
    while (!parts_.empty() && parts_.back().get_ranges().size() <= 2 * values.get_ranges().size()) {
      values |= parts_.back();
      parts_.pop_back();
    }
    parts_.push_back(std::move(values));
  }

  RangeSet take_set() {
    RangeSet values;
    for (; !parts_.empty(); parts_.pop_back())
      values = values.empty() ? std::move(parts_.back()) : values | parts_.back();
    return values;
  }

 private:
  std::vector<RangeSet> parts_;
};

}  // namespace tgfs
