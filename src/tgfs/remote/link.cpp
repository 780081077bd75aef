#include "tgfs/remote/link.h"

#include <endian.h>

namespace tgfs::remote {
namespace {

using FrameSize = uint32_t;  // Little-endian.

constexpr size_t kMaxFrameBytes = 2 * kMaxChunkBytes;
// Only the responses to a peer that sends without reading can accumulate.
constexpr size_t kMaxOutputBytes = size_t{1} << 20;

int get_descriptor(const Transport& transport) {
  const auto* stream = std::get_if<TlsStream>(&transport);
  return stream != nullptr ? stream->get_descriptor() : std::get<FileDescriptor>(transport).get();
}

// Returns 0 if the socket is full.
Result<size_t> write_bytes(Transport& transport, std::string_view bytes) {
  if (auto* stream = std::get_if<TlsStream>(&transport)) return stream->write(bytes);
  const ssize_t size = ::write(get_descriptor(transport), bytes.data(), bytes.size());
  if (size < 0 && errno != EAGAIN) return make_system_error("connection failed");
  return std::max<ssize_t>(size, 0);
}

Result<std::string_view> read_bytes(Transport& transport, TlsStream::ReadBuffer& buffer) {
  if (auto* stream = std::get_if<TlsStream>(&transport)) return stream->read(buffer);
  const ssize_t size = ::read(get_descriptor(transport), buffer.data(), buffer.size());
  if (size == 0) return make_error(ECONNRESET, "connection closed by the peer");
  if (size < 0 && errno != EAGAIN) return make_system_error("connection failed");
  return std::string_view(buffer.data(), std::max<ssize_t>(size, 0));
}

}  // namespace

std::string encode_link_frame(const LinkMessage& message) {
  std::string frame(sizeof(FrameSize), '\0');
  ByteWriter(frame).write(message);
  const FrameSize size = htole32(frame.size() - sizeof(FrameSize));
  std::memcpy(frame.data(), &size, sizeof size);
  return frame;
}

uint64_t generate_id() {
  uint64_t id = std::chrono::system_clock::now().time_since_epoch().count();
  std::ignore = ::getentropy(&id, sizeof id);
  return id | 1;
}

Link::Link(EventLoop& loop, Transport transport, Handlers handlers)
    : transport_(std::move(transport)),
      handlers_(std::make_shared<const Handlers>(std::move(handlers))),
      watch_(loop.watch_descriptor(get_descriptor(transport_), std::bind_front(&Link::handle_event, this))) {}

void Link::send_message(const LinkMessage& message) {
  if (!output_status_) return;
  const bool was_congested = is_congested();
  output_ += encode_link_frame(message);
  if (output_.size() > kMaxOutputBytes) output_status_ = make_error(ENOBUFS, "the peer reads nothing");
  if (!was_congested) flush_output();
}

// After a failure, `output_` stays, and the input up to its end is still delivered: it may have the cause.
void Link::flush_output() {
  size_t sent_size = 0;
  while (sent_size < output_.size() && output_status_) {
    const Result<size_t> size = write_bytes(transport_, std::string_view(output_).substr(sent_size));
    if (!size) output_status_ = forward_error(size);
    if (size.value_or(0) == 0) break;
    sent_size += *size;
  }
  output_.erase(0, sent_size);
  watch_->set_interest(true, is_congested() && output_status_);
}

void Link::handle_event(bool is_readable, bool is_writable) {
  const std::shared_ptr<const Handlers> handlers = handlers_;
  if (is_writable) flush_output();
  if (const Status status = is_readable ? receive_input() : Status(); !status)
    return handlers->on_closed(status.error());
  if (handlers.use_count() > 1) handlers->on_writable();
}

Status Link::receive_input() {
  if (!output_status_ && output_status_.error().code == ENOBUFS) return output_status_;
  TlsStream::ReadBuffer buffer;
  const Result<std::string_view> bytes = read_bytes(transport_, buffer);
  if (!bytes) return forward_error(bytes);
  input_time_ = Clock::now();
  // A message points into `input`, which must outlast this link.
  std::string input = std::move(input_.append(*bytes));
  const std::weak_ptr<const Handlers> handlers = handlers_;
  std::string_view rest = input;
  while (rest.size() >= sizeof(FrameSize)) {
    FrameSize size = 0;
    std::memcpy(&size, rest.data(), sizeof size);
    size = le32toh(size);
    if (size > kMaxFrameBytes)
      return make_error(EBADMSG, "a frame has at most {} bytes, got {}", kMaxFrameBytes, size);
    if (rest.size() < sizeof size + size) break;
    const Result<LinkMessage> message = decode_value<LinkMessage>(rest.substr(sizeof size, size));
    if (!message) return forward_error(message);
    rest.remove_prefix(sizeof size + size);
    handlers_->on_message(*message);
    if (handlers.use_count() == 1) return {};
  }
  input_ = std::move(input.erase(0, input.size() - rest.size()));
  return {};
}

}  // namespace tgfs::remote
