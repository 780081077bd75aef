// The start of a saved roster.
#pragma once

#include <string_view>

namespace tgfs {

inline constexpr std::string_view kRosterFormatName = "tgfs roster ";
// A front end restores no daemon from a roster that has another number.
inline constexpr std::string_view kRosterFormatHeader = "tgfs roster 4\n";

}  // namespace tgfs
