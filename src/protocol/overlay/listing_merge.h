// Merges the states of a LookupOperation.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "protocol/overlay/operation.h"

namespace tgfs {

// Equal entries become one, and so do the adjacent ranks of different nodes. So the listing of a regularly
// placed job does not grow with its nodes.
Result<std::vector<ListingEntry>> merge_listings(std::span<const std::string_view> states);

}  // namespace tgfs
