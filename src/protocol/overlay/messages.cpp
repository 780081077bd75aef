#include "protocol/overlay/messages.h"

namespace tgfs {
namespace {

constexpr size_t kMaxControlBytes = size_t{16} << 10;
// Above the labels of a read of 5 million ranks, which must not wait behind fetched contents.
constexpr size_t kMaxResultBytes = size_t{256} << 10;

// A small request of an upload is cheap for a relay, but makes each node create, flush or rename a file.
bool is_background_request(const Request& request) {
  const bool is_large = request.operation.size() > kMaxControlBytes;
  if (!request.route) return is_large || is_upload_operation(request.operation);
  return is_large && request.route->encoded.empty();  // The link's next route is encoded against this one.
}

[[gnu::noinline]] void send_background_request(Environment& environment, LinkId link, Request request) {
  const std::string_view operation = std::exchange(request.operation, {});
  std::string head = encode_value(Message(std::move(request)));
  head.pop_back();  // The size of the empty operation, which is the last field.
  ByteWriter(head).write_varint(operation.size());
  environment.send_background_message(link, head, operation);
}

}  // namespace

// Invariant: nothing depends on the order of a bulk message. A daemon runs an overtaken request only while
// its operation is pending, a relay still knows the request's route, and replies cover disjoint nodes.
void send_message(Environment& environment, LinkId link, const Message& message) {
  constexpr size_t kTypicalMessageBytes = 768;
  const auto* request = std::get_if<Request>(&message);
  if (request != nullptr && is_background_request(*request))
    return send_background_request(environment, link, *request);
  std::string bytes;
  bytes.reserve(kTypicalMessageBytes);
  ByteWriter(bytes).write(message);
  const auto* reply = std::get_if<Reply>(&message);
  if (reply != nullptr && bytes.size() > (reply->is_admitted ? kMaxControlBytes : kMaxResultBytes))
    return environment.send_bulk_message(link, bytes);
  environment.send_message(link, bytes);
}

}  // namespace tgfs
