// The file of a saved roster: a header line, a seal, and then a snapshot and its updates.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tgfs {

inline constexpr std::string_view kRosterFormatName = "tgfs roster ";
// A front end restores no daemon from a roster that has another number.
inline constexpr std::string_view kRosterFormatHeader = "tgfs roster 6\n";

// Proves that the file has every confirmed update. Each save overwrites it in place.
struct RosterSeal {
  uint64_t update_count = 0;
  uint64_t checksum = 0;

  // Returns the bytes to append to the file.
  std::string add_update(std::string_view update);
  // Returns the bytes that follow kRosterFormatHeader, whose size is constant.
  std::string encode() const;
};

// Returns the updates that the seal of `saved` covers, or nothing if one is missing or damaged. Later bytes
// are those of an update that was never confirmed.
std::optional<std::vector<std::string_view>> parse_roster_updates(std::string_view saved);

// A roster that is not complete counts as lost.
inline bool is_roster_complete(std::string_view saved) { return parse_roster_updates(saved).has_value(); }

}  // namespace tgfs
