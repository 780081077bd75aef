// The short form of a long set, for every format and message.
#pragma once

#include <string>
#include <string_view>

#include "base/sets/range_set.h"

namespace tgfs {

// An abbreviation never reaches the last of this many ranges.
inline constexpr size_t kAbbreviationRangeCount = 26;

// Returns the folded set `text`, or its first ranges and `,...` if it is long.
std::string abbreviate_set(std::string_view text);

// Returns a small set with the same abbreviation as `values`.
RangeSet select_abbreviated_ranges(const RangeSet& values);

// Returns `abbreviate_set(text)`, and `rank_count` after it if that hides ranks.
std::string abbreviate_counted_ranks(std::string_view text, uint64_t rank_count);

}  // namespace tgfs
