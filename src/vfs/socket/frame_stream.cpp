#include "vfs/socket/frame_stream.h"

#include <sys/socket.h>

#include <array>
#include <climits>

#include "runtime/client_protocol/frame.h"
#include "vfs/namespace/chunked_content.h"

namespace tgfs {

using client_protocol::FrameHeader;

// A request of at most this size never waits for another.
constexpr uint64_t kMaxSmallRequestBytes = uint64_t{1} << 20;
constexpr Duration kReservationRetryInterval = std::chrono::milliseconds(5);

std::shared_ptr<MemoryBudget> create_request_budget() {
  // A reservation must leave a ninth of its budget free.
  return std::make_shared<MemoryBudget>("the front end", client_protocol::kMaxRequestBytes / 8 * 9);
}

FrameStream::FrameStream(EventLoop& loop, FileDescriptor socket, std::shared_ptr<MemoryBudget> request_budget,
                         std::function<void(std::string_view)> on_request, std::function<void()> on_closed)
    : socket_(std::move(socket)),
      on_request_(std::move(on_request)),
      request_memory_(std::move(request_budget)),
      retry_timer_(loop.create_timer([this] { watch_->set_interest(true, !output_.empty()); })) {
  // A large result then takes few turns of the loop. The kernel clamps the size to net.core.wmem_max.
  const int send_buffer_bytes = 4 << 20;
  ::setsockopt(socket_.get(), SOL_SOCKET, SO_SNDBUF, &send_buffer_bytes, sizeof send_buffer_bytes);
  watch_ = loop.watch_descriptor(
      socket_.get(), [this, on_closed = std::move(on_closed)](bool is_readable, bool is_writable) {
        if (is_writable) flush_output();
        if (is_readable && !(receive_input() && deliver_request())) on_closed();
      });
}

// Reads until the socket is empty, so that the request of a client that has already timed out and closed its
// connection never runs.
bool FrameStream::receive_input() {
  std::array<char, 65536> buffer;
  while (input_.size() <= client_protocol::kMaxRequestBytes) {
    if (!reserve_request_memory()) {
      watch_->set_interest(false, !output_.empty());
      retry_timer_->set_expiry(Clock::now() + kReservationRetryInterval);
      return true;
    }
    const ssize_t size = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
    if (size <= 0) return size < 0 && errno == EAGAIN;
    input_.append(buffer.data(), size);
  }
  return false;
}

bool FrameStream::reserve_request_memory() {
  FrameHeader header;
  if (input_.size() < sizeof header) return true;
  std::memcpy(&header, input_.data(), sizeof header);
  const uint64_t size = std::min(header.body_size, client_protocol::kMaxRequestBytes);
  if (size <= kMaxSmallRequestBytes) return true;
  if (!request_memory_.resize(size)) return false;
  input_.reserve(sizeof header + size);
  return true;
}

bool FrameStream::deliver_request() {
  FrameHeader header;
  if (input_.size() < sizeof header) return true;
  std::memcpy(&header, input_.data(), sizeof header);
  if (header.version != client_protocol::kVersion) {
    send_reply(client_protocol::encode_frame(std::monostate{}));  // Its header tells the client the version.
    return false;
  }
  const size_t received_size = input_.size() - sizeof header;
  if (is_request_pending_ || !output_.empty() || received_size > header.body_size) return false;
  if (received_size < header.body_size) return true;
  is_request_pending_ = true;
  const std::string frame = std::exchange(input_, {});
  on_request_(std::string_view(frame).substr(sizeof header));
  return true;
}

void FrameStream::send_reply(std::string frame, const Chunks& payload) {
  is_request_pending_ = false;
  std::ignore = request_memory_.resize(0);
  request_memory_.shrink_to_fit();
  output_.push_back(make_bytes(std::move(frame)));
  output_.insert(output_.end(), payload.begin(), payload.end());
  flush_output();
}

void FrameStream::flush_output() {
  // A client that reads as fast as this loop sends must not keep the event loop to itself.
  constexpr ssize_t kMaxBytesPerTurn = 4 << 20;
  for (ssize_t turn_size = 0; !output_.empty() && turn_size < kMaxBytesPerTurn;) {
    std::vector<iovec> vectors(std::min<size_t>(output_.size(), IOV_MAX));
    for (size_t index = 0; index < vectors.size(); ++index) vectors[index] = make_iovec(output_[index]);
    const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
    ssize_t sent_size = ::sendmsg(socket_.get(), &message, MSG_NOSIGNAL);
    if (sent_size < 0) {
      if (errno == EAGAIN) break;
      // The next read reports the end of the connection.
      ::shutdown(socket_.get(), SHUT_RDWR);
      output_.clear();
    }
    turn_size += sent_size;
    for (; !output_.empty() && sent_size >= std::ssize(output_.front().view); output_.pop_front()) {
      sent_size -= std::ssize(output_.front().view);
    }
    if (!output_.empty()) output_.front().view.remove_prefix(sent_size);
  }
  watch_->set_interest(true, !output_.empty());
}

}  // namespace tgfs
