#include "protocol/overlay/refused_reply.h"

#include "protocol/overlay/messages.h"

namespace tgfs {

std::optional<std::string> make_refused_reply(std::string_view prefix, const Error& error) {
  Message message = Reply{};
  auto& reply = std::get<Reply>(message);
  PartialResult& result = reply.result;
  const Result<bool> can_refuse = catch_decode_error([&]() -> Result<bool> {
    ByteReader reader(prefix);
    if (reader.read_varint() != message.index()) return false;
    reader.read(reply.attempt, reply.is_admitted, result.covered, result.unreachable, result.failures);
    return !reply.is_admitted && reader.read_varint() != 0;  // Whether a state follows.
  });
  if (!can_refuse.value_or(false)) return std::nullopt;
  // Invariant: the data comes from exactly the `ok` members. Without a state, every covered node fails.
  add_failure(result.failures, {.error = error, .nodes = result.covered});
  return encode_value(message);
}

}  // namespace tgfs
