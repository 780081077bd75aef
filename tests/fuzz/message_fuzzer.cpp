// Decodes the input as each kind of value that one daemon sends to another, or saves.
#include <set>

#include "fuzz_target.h"
#include "protocol/overlay/listing_merge.h"
#include "protocol/overlay/messages.h"
#include "protocol/overlay/roster.h"
#include "protocol/overlay/route.h"

namespace tgfs {
namespace {

template <typename Value>
void check_round_trip(std::string_view input) {
  const auto value = decode_value<Value>(input);
  if (!value) return require_property(value.error().code == EBADMSG, "malformed input gives EBADMSG");
  const std::string encoded = encode_value(*value);
  require_property(encode_value(decode_value<Value>(encoded).value()) == encoded,
                   "a decoded value round-trips");
}

// The number of entries depends on which runs a merge joins.
uint64_t count_names(const std::vector<ListingEntry>& entries) {
  uint64_t name_count = 0;
  for (const ListingEntry& entry : entries) name_count += entry.names.count;
  return name_count;
}

std::multiset<std::string> expand_names(const std::vector<ListingEntry>& entries) {
  std::multiset<std::string> names;
  for (const ListingEntry& entry : entries) {
    for (uint32_t index = 0; index < entry.names.count; ++index) names.insert(get_name(entry.names, index));
  }
  return names;
}

}  // namespace

void run_fuzz_input(std::string_view input) {
  check_round_trip<Message>(input);
  check_round_trip<Operation>(input);
  check_round_trip<OpenRecord>(input);
  if (const auto route = decode_route(input)) {
    require_property(decode_route(encode_route(**route)).value()->digest == (*route)->digest,
                     "a route round-trips");
  }
  if (const auto listing = merge_listings(std::array{input, input})) {
    constexpr uint64_t kMaxExpandedCount = 4096;
    const auto single = merge_listings(std::array{input}).value();
    require_property(
        count_names(single) == count_names(*listing) &&
            (count_names(single) > kMaxExpandedCount || expand_names(single) == expand_names(*listing)),
        "equal listings merge");
  }
  // Only a roster that has changed has an update.
  const auto save_roster = [](Roster roster) {
    roster.set_epoch(1);
    return roster.take_update().value().bytes;
  };
  RosterSeal seal;
  const std::string update = seal.add_update(input);
  std::ignore = is_roster_complete(std::string(kRosterFormatHeader).append(input));
  if (Roster roster; roster.restore_daemons(std::string(kRosterFormatHeader) + seal.encode() + update)) {
    require_property(Roster().restore_daemons(save_roster(std::move(roster))).has_value(),
                     "a restored roster can be saved");
  }
}

}  // namespace tgfs
