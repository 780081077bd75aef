#include "tgfs/remote/stream_set.h"

#include <sys/socket.h>
#include <zstd.h>

#include <array>

namespace tgfs::remote {
namespace {

constexpr size_t kMinCompressedBytes = 512;
constexpr int kCompressionLevel = 1;

using ChunkBuffer = std::array<char, kMaxChunkBytes>;

// Returns nothing unless the result is smaller.
std::optional<std::string_view> compress_chunk(std::string_view bytes, ChunkBuffer& buffer) {
  if (bytes.size() < kMinCompressedBytes) return std::nullopt;
  static const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  const size_t size = ZSTD_compressCCtx(context.get(), buffer.data(), bytes.size() - 1, bytes.data(),
                                        bytes.size(), kCompressionLevel);
  return ZSTD_isError(size) != 0 ? std::nullopt : std::optional(std::string_view(buffer.data(), size));
}

Result<std::string_view> decompress_chunk(std::string_view bytes, ChunkBuffer& buffer) {
  const size_t size = ZSTD_decompress(buffer.data(), buffer.size(), bytes.data(), bytes.size());
  if (ZSTD_isError(size) != 0) return make_error(EBADMSG, "malformed chunk: {}", ZSTD_getErrorName(size));
  return std::string_view(buffer.data(), size);
}

}  // namespace

struct StreamSet::Stream {
  void close_socket() {
    watch.reset();
    socket.reset();
    filter.reset();
    to_socket.clear();
  }

  FileDescriptor socket;
  std::unique_ptr<DescriptorWatch> watch;
  std::unique_ptr<StreamFilter> filter;

  std::string to_peer;  // Starts at `acknowledged_offset`.
  uint64_t acknowledged_offset = 0;
  uint64_t send_offset = 0;  // On the current link, as the next three.
  bool is_started = false;
  bool is_end_sent = false;
  uint64_t sent_acknowledgment = 0;

  std::string to_socket;
  uint64_t receive_offset = 0;
  uint64_t consumed_offset = 0;
  bool has_peer_ended = false;
};

StreamSet::StreamSet(EventLoop& loop, size_t window_bytes, size_t peer_window_bytes)
    : loop_(loop), window_bytes_(window_bytes), peer_window_bytes_(peer_window_bytes) {}

StreamSet::~StreamSet() = default;

void StreamSet::add_stream(StreamId id, FileDescriptor socket, std::unique_ptr<StreamFilter> filter) {
  Stream& stream = *(streams_[id] = std::make_unique<Stream>());
  stream.socket = std::move(socket);
  stream.filter = std::move(filter);
  stream.watch = loop_.watch_descriptor(stream.socket.get(), [this, &stream](bool is_readable, bool) {
    if (is_readable) read_socket(stream);
    write_socket(stream);
    send_pending_messages();
  });
}

void StreamSet::close_streams() { streams_.clear(); }

void StreamSet::end_abandoned_streams() {
  for (const auto& [id, stream] : streams_) {
    if (stream->filter && stream->filter->is_abandoned()) ::shutdown(stream->socket.get(), SHUT_RDWR);
  }
}

void StreamSet::set_link(Link* link) {
  link_ = link;
  for (const auto& [id, stream] : streams_) {
    stream->send_offset = stream->acknowledged_offset;
    stream->is_started = stream->is_end_sent = false;
    stream->sent_acknowledgment = 0;
  }
  last_sending_stream_ = 0;
}

void StreamSet::read_socket(Stream& stream) {
  if (stream.filter) stream.filter->inspect_socket(stream.socket.get());
  ChunkBuffer buffer;
  const ssize_t size = ::read(stream.socket.get(), buffer.data(), buffer.size());
  if (size < 0 && errno == EAGAIN) return;
  if (size <= 0) return stream.close_socket();
  const std::string_view bytes(buffer.data(), size);
  if (!stream.filter) {
    stream.to_peer += bytes;
  } else if (!stream.filter->filter_responses(bytes, stream.to_peer)) {
    stream.close_socket();
  }
}

void StreamSet::write_socket(Stream& stream) {
  if (!stream.to_socket.empty()) {
    const ssize_t size =
        ::send(stream.socket.get(), stream.to_socket.data(), stream.to_socket.size(), MSG_NOSIGNAL);
    // After an error, the socket's input still counts, up to its end.
    stream.to_socket.erase(0, size >= 0 ? size : errno == EAGAIN ? 0 : std::string::npos);
  }
  const bool has_room = stream.to_peer.size() < window_bytes_;
  // A filter's own responses count against the window too.
  if (stream.to_socket.empty() && (has_room || !stream.filter || !stream.filter->may_respond()))
    stream.consumed_offset = stream.receive_offset;
  if (stream.to_socket.empty() && stream.has_peer_ended) {
    const std::unique_ptr<StreamFilter> filter = std::move(stream.filter);
    stream.close_socket();
    if (filter) filter->handle_peer_end();
  }
  if (stream.watch) stream.watch->set_interest(has_room, !stream.to_socket.empty());
}

Status StreamSet::receive_data(Stream& stream, const StreamData& data) {
  ChunkBuffer buffer;
  Result<std::string_view> bytes = data.is_compressed ? decompress_chunk(data.bytes, buffer) : data.bytes;
  if (!bytes) return forward_error(bytes);
  if (data.offset > stream.receive_offset ||
      data.offset + bytes->size() > stream.consumed_offset + peer_window_bytes_)
    return make_error(EBADMSG, "offset {} of stream {} is outside its window", data.offset, data.stream);
  bytes->remove_prefix(std::min<uint64_t>(stream.receive_offset - data.offset, bytes->size()));
  stream.receive_offset += bytes->size();
  if (!stream.socket) return {};
  if (!stream.filter) {
    stream.to_socket += *bytes;
  } else if (!stream.filter->filter_requests(*bytes, data.clock_offset, stream.to_socket, stream.to_peer)) {
    stream.close_socket();
  }
  return {};
}

Status StreamSet::handle_message(const LinkMessage& link_message) {
  const auto handle = [this]<typename Message>(const Message& message) -> Status {
    if constexpr (requires { message.stream; }) {
      const auto found = streams_.find(message.stream);
      if constexpr (std::is_same_v<Message, StreamEnd>) {
        if (found == streams_.end() && message.is_reset) return {};
      }
      if (found == streams_.end()) {
        link_->send_message(StreamEnd{message.stream, /*is_reset=*/true});
        return {};
      }
      Stream& stream = *found->second;
      if constexpr (std::is_same_v<Message, StreamData>) {
        if (Status status = receive_data(stream, message); !status) return status;
      } else if constexpr (std::is_same_v<Message, StreamEnd>) {
        stream.has_peer_ended = true;
        stream.to_peer.resize(stream.send_offset - stream.acknowledged_offset);
      } else if (message.offset > stream.acknowledged_offset) {
        // It may exceed `send_offset`, for bytes of an earlier link.
        stream.to_peer.erase(0, message.offset - stream.acknowledged_offset);
        stream.acknowledged_offset = message.offset;
        stream.send_offset = std::max(stream.send_offset, message.offset);
      }
      write_socket(stream);
    }
    return {};
  };
  return std::visit(handle, link_message);
}

bool StreamSet::send_next_message(StreamId id, Stream& stream) {
  const size_t sent_size = stream.send_offset - stream.acknowledged_offset;
  const std::string_view chunk =
      std::string_view(stream.to_peer).substr(0, window_bytes_).substr(sent_size, kMaxChunkBytes);
  // An acknowledgment of each small message would double their number, and frees nothing that matters.
  const bool needs_acknowledgment = stream.consumed_offset >= stream.sent_acknowledgment + kMaxChunkBytes;
  if (needs_acknowledgment) {
    link_->send_message(StreamAcknowledgment{id, stream.sent_acknowledgment = stream.consumed_offset});
  } else if (!chunk.empty() || !stream.is_started) {
    ChunkBuffer buffer;
    const std::optional<std::string_view> compressed = compress_chunk(chunk, buffer);
    link_->send_message(StreamData{id, stream.send_offset, clock_offset_, compressed.has_value(),
                                   compressed.value_or(chunk)});
    stream.send_offset += chunk.size();
    stream.is_started = true;
    last_started_stream_ = std::max(last_started_stream_, id);
  } else if (!stream.socket && !stream.is_end_sent && sent_size == stream.to_peer.size()) {
    link_->send_message(StreamEnd{id});
    stream.is_end_sent = true;
  } else {
    return false;
  }
  return true;
}

// Streams start in the order of their IDs, because a new link begins with the lowest.
void StreamSet::send_pending_messages() {
  for (size_t idle_count = 0; link_ != nullptr && !link_->is_congested() && idle_count < streams_.size();) {
    auto next = streams_.upper_bound(last_sending_stream_);
    if (next == streams_.end()) next = streams_.begin();
    last_sending_stream_ = next->first;
    idle_count = send_next_message(next->first, *next->second) ? 0 : idle_count + 1;
  }
  std::erase_if(streams_,
                [](const auto& item) { return item.second->is_end_sent && item.second->has_peer_ended; });
}

}  // namespace tgfs::remote
