#include "tgfsd/client_tunnel.h"

#include <sys/socket.h>

#include <array>
#include <vector>

#include "base/common/codec.h"
#include "protocol/front_end/group_service.h"
#include "runtime/client_protocol/unix_socket.h"

namespace tgfs {
namespace {

// Bounds the memory of a client that does not read, and the delay of the other frames on the link.
constexpr uint64_t kWindowBytes = 1 << 20;
constexpr size_t kChunkBytes = 64 << 10;

enum class FrameKind : uint8_t { kOpen, kData, kAcknowledgment, kClose };

struct TunnelFrame {
  uint64_t stream = 0;
  FrameKind kind = FrameKind::kOpen;
  std::string_view data;
  uint64_t acknowledged_size = 0;

  TGFS_FIELDS(stream, kind, data, acknowledged_size)
};

// As `read`. Updates `sender_pid` if the socket has SO_PASSCRED.
ssize_t receive_from_process(int socket, std::span<char> buffer, pid_t& sender_pid) {
  iovec vector{buffer.data(), buffer.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(ucred))> control{};
  msghdr message{
      .msg_iov = &vector, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  const ssize_t size = ::recvmsg(socket, &message, 0);
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message);
      size > 0 && header != nullptr && header->cmsg_type == SCM_CREDENTIALS) {
    ucred sender{};
    std::memcpy(&sender, CMSG_DATA(header), sizeof sender);
    if (sender.pid != 0) sender_pid = sender.pid;
  }
  return size;
}

}  // namespace

void ClientTunnel::add_client(FileDescriptor socket) {
  send_frame_(encode_value(TunnelFrame{++last_id_, FrameKind::kOpen}));
  const int passes_credentials = 1;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_PASSCRED, &passes_credentials, sizeof passes_credentials);
  const pid_t pid = client_protocol::get_peer_credentials(socket.get()).value_or(ucred{}).pid;
  add_stream(last_id_, std::move(socket));
  streams_.at(last_id_).pids = {pid, pid};
}

void ClientTunnel::send_requests(std::string_view bytes) {
  send_frame_(encode_value(TunnelFrame{++last_id_, FrameKind::kOpen}));
  send_frame_(encode_value(TunnelFrame{last_id_, FrameKind::kData, bytes}));
  send_frame_(encode_value(TunnelFrame{last_id_, FrameKind::kClose}));
}

void ClientTunnel::add_stream(uint64_t id, FileDescriptor socket) {
  if (!socket) return send_frame_(encode_value(TunnelFrame{id, FrameKind::kClose}));
  Stream& stream = streams_[id];
  stream.socket = std::move(socket);
  stream.watch =
      loop_.watch_descriptor(stream.socket.get(), [this, id](bool is_readable, bool /*is_writable*/) {
        is_readable ? read_socket(id) : write_socket(id);
      });
}

void ClientTunnel::handle_frame(std::string_view bytes) {
  const auto frame = decode_value<TunnelFrame>(bytes);
  if (!frame) return;
  const auto found = streams_.find(frame->stream);
  if (found == streams_.end()) {
    if (frame->kind == FrameKind::kOpen && connect_) add_stream(frame->stream, connect_());
    return;
  }
  Stream& stream = found->second;
  stream.output += frame->data;
  stream.unacknowledged_size -= std::min(stream.unacknowledged_size, frame->acknowledged_size);
  stream.has_peer_closed |= frame->kind == FrameKind::kClose;
  write_socket(frame->stream);
}

void ClientTunnel::suspend_streams() {
  for (auto& [id, stream] : streams_) {
    stream.watch.reset();
    if (!stream.has_peer_closed)
      suspended_sockets_.emplace(Clock::now() + kInheritanceDuration, std::move(stream.socket));
  }
  close_streams();
  close_expired_sockets();
}

void ClientTunnel::close_expired_sockets() {
  suspended_sockets_.erase(suspended_sockets_.begin(), suspended_sockets_.upper_bound(Clock::now()));
  close_timer_->set_expiry(suspended_sockets_.empty() ? kNever : suspended_sockets_.begin()->first);
}

void ClientTunnel::flush_streams() {
  std::vector<uint64_t> ids;
  for (const auto& [id, stream] : streams_) ids.push_back(id);
  for (const uint64_t id : ids) read_socket(id);
}

void ClientTunnel::read_socket(uint64_t id) {
  Stream& stream = streams_.at(id);
  std::array<char, kChunkBytes> buffer;
  do {
    const ssize_t size = receive_from_process(stream.socket.get(), buffer, stream.pids.back());
    if (size < 0 && errno == EAGAIN) break;
    if (observe_) observe_(id, {buffer.data(), static_cast<size_t>(std::max<ssize_t>(size, 0))}, stream.pids);
    if (size <= 0) {
      streams_.erase(id);
      return send_frame_(encode_value(TunnelFrame{id, FrameKind::kClose}));
    }
    stream.unacknowledged_size += size;
    send_frame_(encode_value(TunnelFrame{id, FrameKind::kData, {buffer.data(), static_cast<size_t>(size)}}));
  } while (stream.unacknowledged_size < kWindowBytes);
  write_socket(id);
}

void ClientTunnel::write_socket(uint64_t id) {
  Stream& stream = streams_.at(id);
  if (!stream.output.empty()) {
    const ssize_t size =
        ::send(stream.socket.get(), stream.output.data(), stream.output.size(), MSG_NOSIGNAL);
    // After an error, the socket is readable, and `read_socket` finds its end.
    const size_t consumed_size = size >= 0 ? size : errno == EAGAIN ? 0 : stream.output.size();
    stream.output.erase(0, consumed_size);
    stream.consumed_size += consumed_size;
  }
  if (stream.has_peer_closed && stream.output.empty()) {
    if (observe_) observe_(id, {}, stream.pids);
    return void(streams_.erase(id));
  }
  if (stream.consumed_size >= kWindowBytes / 4) {
    send_frame_(encode_value(
        TunnelFrame{id, FrameKind::kAcknowledgment, {}, std::exchange(stream.consumed_size, 0)}));
  }
  stream.watch->set_interest(stream.unacknowledged_size < kWindowBytes, !stream.output.empty());
}

}  // namespace tgfs
