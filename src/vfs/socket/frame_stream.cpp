#include "vfs/socket/frame_stream.h"

#include <sys/socket.h>

#include <array>
#include <climits>

#include "runtime/client_protocol/frame.h"
#include "vfs/namespace/output_vector.h"

namespace tgfs {

using client_protocol::FrameHeader;

// A request of at most this size never waits for another.
constexpr uint64_t kMaxSmallRequestBytes = uint64_t{64} << 10;
// A slice is still in the L2 cache when the kernel copies it.
constexpr uint64_t kPayloadSliceBytes = uint64_t{256} << 10;
constexpr Duration kReservationRetryInterval = std::chrono::milliseconds(5);

FrameStream::FrameStream(EventLoop& loop, FileDescriptor socket, std::shared_ptr<RequestAdmission> admission,
                         std::function<void(Result<std::string_view>)> on_request,
                         std::function<Duration(std::string_view)> get_max_wait,
                         std::function<void()> on_canceled, std::function<void()> on_closed)
    : socket_(std::move(socket)),
      on_request_(std::move(on_request)),
      get_max_wait_(std::move(get_max_wait)),
      on_canceled_(std::move(on_canceled)),
      admission_(std::move(admission)),
      memory_(admission_->budget),
      retry_timer_(loop.create_timer([this] { watch_->set_interest(true, !output_.empty()); })) {
  // A large result then takes few turns of the loop. The kernel clamps the size to net.core.wmem_max.
  const int send_buffer_bytes = 4 << 20;
  ::setsockopt(socket_.get(), SOL_SOCKET, SO_SNDBUF, &send_buffer_bytes, sizeof send_buffer_bytes);
  const int passes_credentials = 1;
  ::setsockopt(socket_.get(), SOL_SOCKET, SO_PASSCRED, &passes_credentials, sizeof passes_credentials);
  watch_ = loop.watch_descriptor(
      socket_.get(), [this, on_closed = std::move(on_closed)](bool is_readable, bool is_writable) {
        if (is_writable) flush_output();
        if (is_readable && !(receive_input() && deliver_request())) on_closed();
      });
}

ssize_t FrameStream::receive_bytes(std::span<char> buffer) {
  iovec vector{buffer.data(), buffer.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(ucred))> control{};
  msghdr message{
      .msg_iov = &vector, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  const ssize_t size = ::recvmsg(socket_.get(), &message, 0);
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (size > 0 && header != nullptr && header->cmsg_type == SCM_CREDENTIALS) {
    ucred sender{};
    std::memcpy(&sender, CMSG_DATA(header), sizeof sender);
    sender_pid_ = sender.pid;
  }
  return size;
}

// Reads until the socket is empty, so that the request of a client that has already timed out and closed its
// connection never runs.
bool FrameStream::receive_input() {
  std::array<char, 65536> buffer;
  while (input_.size() + discarded_size_ <= client_protocol::kMaxRequestBytes) {
    if (!admit_request()) {
      watch_->set_interest(false, !output_.empty());
      retry_timer_->set_expiry(Clock::now() + kReservationRetryInterval);
      return true;
    }
    if (admission_status_ && !*admission_status_) {
      discarded_size_ += input_.size() - sizeof(FrameHeader);
      input_.resize(sizeof(FrameHeader));
      input_.shrink_to_fit();
    }
    const ssize_t size = receive_bytes(buffer);
    if (size <= 0) return size < 0 && errno == EAGAIN;
    input_.append(buffer.data(), size);
    if (input_.starts_with(client_protocol::get_cancellation_frame())) {
      input_.erase(0, sizeof(FrameHeader));
      if (is_request_pending_) on_canceled_();
    }
    if ((is_request_pending_ && !input_.empty()) ||
        (!admission_status_ && input_.size() > 2 * kMaxSmallRequestBytes))
      return false;
  }
  return false;
}

bool FrameStream::admit_request() {
  FrameHeader header;
  if (admission_status_ || input_.size() < sizeof header) return true;
  std::memcpy(&header, input_.data(), sizeof header);
  const uint64_t size = std::min(header.body_size, client_protocol::kMaxRequestBytes);
  if (size <= kMaxSmallRequestBytes) {
    // A whole request is delivered in this turn of the loop.
    if (input_.size() < sizeof header + size) admission_status_ = memory_.resize(2 * size);
    return true;
  }
  // A write copies its data, and then needs room in the write window. So further requests wait in their
  // sockets, where they cost nothing, long before the budget would refuse them.
  const MemoryBudget& budget = *admission_->budget;
  if (!wait_start_) wait_start_ = Clock::now();
  wait_duration_ = Clock::now() - *wait_start_;
  if (admission_->large_request_bytes > budget.get_limit_bytes() / 32 &&
      budget.get_used_bytes() + 2 * size > budget.get_limit_bytes() / 2 &&
      wait_duration_ < get_max_wait_(std::string_view(input_).substr(sizeof header)))
    return false;
  admission_status_ = memory_.resize(2 * size);
  if (!*admission_status_) return true;
  admission_->large_request_bytes += large_request_size_ = size;
  input_.reserve(sizeof header + size);
  return true;
}

void FrameStream::end_request() {
  is_request_pending_ = false;
  wait_start_.reset();
  wait_duration_ = {};
  admission_->large_request_bytes -= std::exchange(large_request_size_, 0);
}

bool FrameStream::deliver_request() {
  FrameHeader header;
  if (input_.size() < sizeof header) return true;
  std::memcpy(&header, input_.data(), sizeof header);
  if (header.version != client_protocol::kVersion) {
    send_reply(client_protocol::encode_frame(std::monostate{}));  // Its header tells the client the version.
    return false;
  }
  const size_t received_size = input_.size() + discarded_size_ - sizeof header;
  const bool is_canceled =
      received_size > header.body_size && received_size - header.body_size == sizeof header;
  if (is_request_pending_ || !output_.empty() || (received_size > header.body_size && !is_canceled))
    return false;
  if (is_canceled) admission_status_ = make_error(ECANCELED, "the client has canceled the request");
  if (received_size < header.body_size) return true;
  is_request_pending_ = true;
  discarded_size_ = 0;
  memory_.force_size(0);
  MemoryReservation frame_memory(admission_->budget);
  frame_memory.force_size(input_.size());
  on_request_(std::exchange(admission_status_, {}).value_or(Status()).map([&] {
    return std::string_view(input_).substr(sizeof header);
  }));
  input_.clear();
  input_.shrink_to_fit();
  return true;
}

void FrameStream::send_reply(std::string frame, const ChunkedContent& payload) {
  end_request();
  memory_.force_size(frame.size() + std::min(payload.size(), kPayloadSliceBytes));
  output_.push_back(make_bytes(std::move(frame)));
  payload_ = payload;
  render_payload();
  flush_output();
}

void FrameStream::render_payload() {
  for (Bytes& chunk : payload_.get_range(0, kPayloadSliceBytes).render_chunks())
    output_.push_back(std::move(chunk));
  payload_ = payload_.size() > kPayloadSliceBytes ? payload_.get_range(kPayloadSliceBytes) : ChunkedContent();
}

void FrameStream::flush_output() {
  // A client that reads as fast as this loop sends must not keep the event loop to itself.
  constexpr ssize_t kMaxBytesPerTurn = kPayloadSliceBytes;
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
      payload_ = {};
    }
    turn_size += sent_size;
    for (; !output_.empty() && sent_size >= std::ssize(output_.front().view); output_.pop_front()) {
      sent_size -= std::ssize(output_.front().view);
    }
    if (!output_.empty()) output_.front().view.remove_prefix(sent_size);
    if (output_.empty()) render_payload();
    if (output_.empty()) memory_.force_size(0);
  }
  watch_->set_interest(true, !output_.empty());
}

}  // namespace tgfs
