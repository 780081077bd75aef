// One item of a range list: `N`, `A-B` or `A-B/STEP`.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/common/error.h"

namespace tgfs {

struct NumberRange {
  uint64_t first = 0;
  uint64_t last = 0;  // Inclusive.
  uint32_t step = 1;
  uint8_t width = 1;  // Minimum digit count (zero padding).

  uint64_t size() const { return (last - first) / step + 1; }
};

// Returns whether `text` has the form of a range, valid or not. `%2F` stands for `/`, as a path requires.
bool has_range_syntax(std::string_view text);

Result<NumberRange> parse_number_range(std::string_view text);

}  // namespace tgfs
