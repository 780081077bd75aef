#include "base/sets/printed_ranges.h"

#include <algorithm>

#include "base/sets/name_syntax.h"

namespace tgfs {

std::optional<RangeSet> parse_printed_ranges(std::string_view text) {
  const char* position = text.begin();
  const auto read_number = [&position, end = text.end()](uint64_t& value) {
    const char* const start = position;
    for (value = 0; position != end && is_digit(*position); ++position)
      value = value * 10 + (*position - '0');
    const ptrdiff_t digit_count = position - start;
    return digit_count == 1 || (digit_count > 1 && digit_count <= ptrdiff_t{kMaxDigitCount} && *start != '0');
  };
  RangeSet values;
  values.reserve_ranges(std::ranges::count(text, ',') + 1);
  for (uint64_t previous_end = 0;; ++position) {
    uint64_t first = 0;
    if (!read_number(first) || first < previous_end) return std::nullopt;
    uint64_t last = first;
    if (position != text.end() && *position == '-') {
      ++position;
      if (!read_number(last) || last < first) return std::nullopt;
    }
    previous_end = last + 1;
    values.insert_range(first, previous_end);
    if (position == text.end()) return values;
    if (*position != ',') return std::nullopt;
  }
}

}  // namespace tgfs
