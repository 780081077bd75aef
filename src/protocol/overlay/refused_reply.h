// What stands for a reply that a daemon has no memory to receive or to send.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/common/error.h"

namespace tgfs {

// Returns an encoded Reply that fails the nodes of the encoded message with `error`. `prefix` is the start of
// that message. Returns nothing unless it is a Reply with a state, which that to a write never has.
std::optional<std::string> make_refused_reply(std::string_view prefix, const Error& error);

}  // namespace tgfs
