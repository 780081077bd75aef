#include "protocol/overlay/messages.h"

namespace tgfs {
namespace {

constexpr size_t kMaxControlBytes = size_t{16} << 10;
// Above the labels of a read of 5 million ranks, which must not wait behind fetched contents.
constexpr size_t kMaxResultBytes = size_t{256} << 10;

// Invariant: nothing depends on the order of a bulk message. A daemon runs an overtaken request only while
// its operation is pending, a relay still knows the request's route, and replies cover disjoint nodes.
bool is_bulk_message(const Message& message, size_t size) {
  if (size <= kMaxControlBytes) return false;
  if (const auto* reply = std::get_if<Reply>(&message)) return reply->is_admitted || size > kMaxResultBytes;
  const auto* request = std::get_if<Request>(&message);
  // The next route on the link is encoded against this one.
  return request != nullptr && request->operation.size() > kMaxControlBytes &&
         (!request->route || request->route->encoded.empty());
}

}  // namespace

void send_message(Environment& environment, LinkId link, const Message& message) {
  constexpr size_t kTypicalMessageBytes = 768;
  std::string bytes;
  bytes.reserve(kTypicalMessageBytes);
  ByteWriter(bytes).write(message);
  if (is_bulk_message(message, bytes.size())) return environment.send_bulk_message(link, bytes);
  environment.send_message(link, bytes);
}

}  // namespace tgfs
