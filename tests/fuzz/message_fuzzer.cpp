// Decodes the input as each kind of value that one daemon sends to another, or saves.
#include "fuzz_target.h"
#include "protocol/overlay/merge.h"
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
    require_property(merge_listings(std::array{input}).value().size() == listing->size(),
                     "equal listings merge");
  }
  Roster roster;
  const std::string empty_roster = roster.encode_daemons();
  if (roster.restore_daemons(empty_roster.substr(0, empty_roster.find('\n') + 1).append(input))) {
    require_property(Roster().restore_daemons(roster.encode_daemons()).has_value(),
                     "a restored roster can be saved");
  }
}

}  // namespace tgfs
