// A fast parser for the range lists that results print, which take megabytes for scattered ranks.
#pragma once

#include <optional>
#include <string_view>

#include "base/sets/range_set.h"

namespace tgfs {

// Parses ascending, comma-separated `N` and `A-B` without zero padding. Returns nothing for any other text.
std::optional<RangeSet> parse_printed_ranges(std::string_view text);

}  // namespace tgfs
