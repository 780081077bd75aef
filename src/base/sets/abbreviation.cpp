#include "base/sets/abbreviation.h"

#include <fmt/format.h>

#include <algorithm>

namespace tgfs {

std::string abbreviate_set(std::string_view text) {
  constexpr size_t kMaxLength = 48;
  static_assert(2 * (kAbbreviationRangeCount - 1) > kMaxLength);
  // The caller may have dropped the later ranges, so a long first name needs the ellipsis too.
  const size_t comma = text.size() <= kMaxLength ? std::string_view::npos
                                                 : text.rfind(',', std::max(kMaxLength, text.find(',')));
  return comma == std::string_view::npos ? std::string(text) : fmt::format("{},...", text.substr(0, comma));
}

RangeSet select_abbreviated_ranges(const RangeSet& values) {
  RangeSet selected;
  const std::span<const Range> ranges = values.get_ranges();
  for (const Range& range : ranges.first(std::min(ranges.size(), kAbbreviationRangeCount)))
    selected.insert_range(range.begin, range.end);
  return selected;
}

std::string abbreviate_counted_ranks(std::string_view text, uint64_t rank_count) {
  std::string abbreviation = abbreviate_set(text);
  return abbreviation == text ? abbreviation : fmt::format("{} ({} ranks)", abbreviation, rank_count);
}

}  // namespace tgfs
