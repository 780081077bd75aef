#include "vfs/socket/frame_stream.h"

#include <sys/socket.h>

#include <array>
#include <climits>

#include "vfs/namespace/output_vector.h"

namespace tgfs {

using client_protocol::kNoCall;
using client_protocol::RequestHeader;
using client_protocol::ResponseHeader;

// A request of at most this size never waits for another.
constexpr uint64_t kMaxSmallRequestBytes = uint64_t{64} << 10;
// A slice is still in the L2 cache when the kernel copies it.
constexpr uint64_t kPayloadSliceBytes = uint64_t{256} << 10;
constexpr uint64_t kMaxInputBytesPerTurn = uint64_t{1} << 20;
// A client that does not read its responses can start no further call.
constexpr size_t kMaxQueuedResponseCount = 1024;
constexpr Duration kReservationRetryInterval = std::chrono::milliseconds(5);
constexpr Duration kMinProgressInterval = std::chrono::milliseconds(20);
// The client then always awaits a change for as long as the front end awaits a late node.
constexpr int kProgressIntervalDivisor = 5;

namespace {

// Also passes `attachment` if that is a descriptor.
ssize_t send_vectors(const FileDescriptor& socket, std::vector<iovec>& vectors,
                     const FileDescriptor& attachment) {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  if (const int descriptor = attachment.get(); attachment) {
    message.msg_control = control.data();
    message.msg_controllen = control.size();
    cmsghdr* const header = CMSG_FIRSTHDR(&message);
    *header = {.cmsg_len = CMSG_LEN(sizeof descriptor), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(header), &descriptor, sizeof descriptor);
  }
  return ::sendmsg(socket.get(), &message, MSG_NOSIGNAL);
}

}  // namespace

FrameStream::FrameStream(EventLoop& loop, FileDescriptor socket, std::shared_ptr<RequestAdmission> admission,
                         std::function<void(const ClientCall&, Result<std::string_view>)> on_request,
                         std::function<void()> on_closed)
    : loop_(loop),
      socket_(std::move(socket)),
      on_request_(std::move(on_request)),
      on_closed_(std::move(on_closed)),
      admission_(std::move(admission)),
      input_memory_(admission_->budget),
      output_memory_(admission_->budget),
      retry_timer_(loop.create_timer([this] { handle_input(); })) {
  // A large result then takes few turns of the loop. The kernel clamps the size to net.core.wmem_max.
  const int send_buffer_bytes = 4 << 20;
  ::setsockopt(socket_.get(), SOL_SOCKET, SO_SNDBUF, &send_buffer_bytes, sizeof send_buffer_bytes);
  const int passes_credentials = 1;
  ::setsockopt(socket_.get(), SOL_SOCKET, SO_PASSCRED, &passes_credentials, sizeof passes_credentials);
  watch_ = loop.watch_descriptor(socket_.get(), [this](bool is_readable, bool is_writable) {
    if (is_writable) flush_output();
    if (is_readable) handle_input();
  });
}

FrameStream::~FrameStream() {
  for (const auto& [id, size] : large_request_sizes_) admission_->large_request_bytes -= size;
}

void FrameStream::configure_client(bool has_same_clock, bool is_mount) {
  has_same_clock_ = has_same_clock;
  is_mount_ = is_mount;
}

void FrameStream::handle_input() {
  if (receive_input()) return update_interest();
  watch_.reset();
  retry_timer_->set_expiry(kNever);
  progress_timers_.clear();
  output_.clear();
  output_memory_.force_size(0);
  std::exchange(on_closed_, nullptr)();
}

void FrameStream::update_interest() {
  watch_->set_interest(!is_waiting_for_memory_ && output_.size() < kMaxQueuedResponseCount, !output_.empty());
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

// Reads beyond a request before it delivers it, so that the last one of a client that has exited never runs.
bool FrameStream::receive_input() {
  std::array<char, kMaxSmallRequestBytes> buffer;
  bool is_drained = false;
  for (uint64_t turn_size = 0;;) {
    if (client_protocol::read_version(input_) != client_protocol::kVersion) {
      queue_frame(client_protocol::encode_frame(ResponseHeader{}, std::monostate{}), {});  // Has the version.
      return false;
    }
    if (RequestHeader header; input_.size() >= sizeof header) {
      std::memcpy(&header, input_.data(), sizeof header);
      if (header.body_size > client_protocol::kMaxRequestBytes) return false;
      if ((is_waiting_for_memory_ = !admit_request(header))) {
        retry_timer_->set_expiry(Clock::now() + kReservationRetryInterval);
        return true;
      }
      if (admission_status_ && !*admission_status_) {
        const uint64_t size = std::min<uint64_t>(header.body_size, input_.size() - sizeof header);
        header.body_size -= size;
        input_.erase(sizeof header, size);
        std::memcpy(input_.data(), &header, sizeof header);
      }
      if (input_.size() >= sizeof header + header.body_size + (is_drained ? 0 : 1)) {
        deliver_request(header);
        continue;
      }
    }
    if (is_drained) return true;
    const ssize_t size = receive_bytes(buffer);
    if (size == 0 || (size < 0 && errno != EAGAIN)) return false;
    if (size > 0) input_.append(buffer.data(), size);
    is_drained = size < 0 || (turn_size += size) > kMaxInputBytesPerTurn;
  }
}

bool FrameStream::has_unfinished_request() const {
  RequestHeader header;
  if (input_.size() < sizeof header) return !input_.empty();
  std::memcpy(&header, input_.data(), sizeof header);
  return header.call != kNoCall;
}

// The times of a guest can have any value.
ClientCall FrameStream::make_call(const RequestHeader& header) const {
  const TimePoint now = Clock::now();
  const bool is_dated = header.has_server_time != 0 || (has_same_clock_ && header.call != kNoCall);
  return {header.call, is_dated ? std::clamp(header.start_time, now - client_protocol::kNoTimeout, now) : now,
          header.timeout};
}

bool FrameStream::admit_request(const RequestHeader& header) {
  const uint64_t size = header.body_size;
  if (admission_status_) return true;
  if (size <= kMaxSmallRequestBytes) {
    // A whole request is delivered in this turn of the loop.
    if (input_.size() < sizeof header + size) admission_status_ = input_memory_.resize(2 * size);
    return true;
  }
  // A write copies its data, and then needs room in the write window. So further requests wait in their
  // sockets, where they cost nothing, long before the budget would refuse them. Each keeps a quarter of its
  // timeout.
  const MemoryBudget& budget = *admission_->budget;
  if (!is_mount_ && admission_->large_request_bytes > budget.get_limit_bytes() / 32 &&
      budget.get_used_bytes() + 2 * size > budget.get_limit_bytes() / 2 &&
      make_call(header).get_wait_duration() < header.timeout * 3 / 4)
    return false;
  admission_status_ = input_memory_.resize(2 * size);
  if (!*admission_status_) return true;
  if (header.call != kNoCall && large_request_sizes_.emplace(header.call, size).second)
    admission_->large_request_bytes += size;
  input_.reserve(sizeof header + size + kMaxSmallRequestBytes);
  return true;
}

void FrameStream::deliver_request(const RequestHeader& header) {
  const ClientCall call = make_call(header);
  Status status = std::exchange(admission_status_, {}).value_or(Status());
  // Invariant: a call for which its client no longer waits does not start.
  if (call.id != kNoCall && Clock::now() >= call.get_expiry())
    status =
        make_error(ETIMEDOUT, "the request arrived after its timeout of {}", format_duration(call.timeout));
  input_memory_.force_size(input_.size());
  if (!is_ignoring_requests_)
    on_request_(call,
                status.map([&] { return std::string_view(input_).substr(sizeof header, header.body_size); }));
  input_.erase(0, sizeof header + header.body_size);
  if (input_.empty() || header.body_size > kMaxSmallRequestBytes) input_.shrink_to_fit();
  input_memory_.force_size(0);
}

void FrameStream::report_progress(const ClientCall& call) {
  const Duration interval = std::max(call.timeout / kProgressIntervalDivisor, kMinProgressInterval);
  const auto& timer = progress_timers_[call.id] = loop_.create_timer([this, id = call.id, interval] {
    progress_timers_.at(id)->set_expiry(Clock::now() + interval);
    queue_frame(client_protocol::encode_frame(ResponseHeader{.call = id}, std::monostate{}), {});
  });
  timer->set_expiry(call.start_time + interval);
}

void FrameStream::send_response(client_protocol::CallId id, std::string frame, const ChunkedContent& payload,
                                FileDescriptor attachment) {
  progress_timers_.erase(id);
  if (const auto entry = large_request_sizes_.extract(id)) admission_->large_request_bytes -= entry.mapped();
  queue_frame(std::move(frame), payload, std::move(attachment));
}

void FrameStream::queue_frame(std::string frame, const ChunkedContent& payload, FileDescriptor attachment) {
  if (is_closed()) return;
  const TimePoint send_time = Clock::now();
  std::memcpy(&frame[offsetof(ResponseHeader, send_time)], &send_time, sizeof send_time);
  const uint64_t storage_bytes = frame.size() + std::min(payload.size(), kPayloadSliceBytes);
  output_memory_.force_size(output_memory_.size() + storage_bytes);
  output_.push_back({{make_bytes(std::move(frame))}, payload, storage_bytes, std::move(attachment)});
  if (output_.size() == 1) flush_output();
}

void FrameStream::flush_output() {
  // A client that reads as fast as this loop sends must not keep the event loop to itself.
  for (uint64_t turn_size = 0; !output_.empty() && turn_size < kPayloadSliceBytes;) {
    auto& [chunks, payload, storage_bytes, attachment] = output_.front();
    if (chunks.size() <= 1 && payload.size() > 0 && (chunks.empty() || chunks[0].view.size() < 4096)) {
      std::ranges::move(payload.get_range(0, kPayloadSliceBytes).render_chunks(), std::back_inserter(chunks));
      payload =
          payload.size() > kPayloadSliceBytes ? payload.get_range(kPayloadSliceBytes) : ChunkedContent();
    }
    std::vector<iovec> vectors(std::min<size_t>(chunks.size(), IOV_MAX));
    for (size_t index = 0; index < vectors.size(); ++index) vectors[index] = make_iovec(chunks[index]);
    ssize_t sent_size = send_vectors(socket_, vectors, attachment);
    if (sent_size < 0) {
      if (errno == EAGAIN) break;
      // The next read reports the end of the connection.
      ::shutdown(socket_.get(), SHUT_RDWR);
      output_.clear();
      break;
    }
    attachment.reset();
    turn_size += sent_size;
    for (; !chunks.empty() && sent_size >= std::ssize(chunks.front().view); chunks.pop_front())
      sent_size -= std::ssize(chunks.front().view);
    if (!chunks.empty()) chunks.front().view.remove_prefix(sent_size);
    if (!chunks.empty() || payload.size() > 0) continue;
    output_memory_.force_size(output_memory_.size() - storage_bytes);
    output_.pop_front();
  }
  update_interest();
}

}  // namespace tgfs
