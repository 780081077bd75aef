#include "client/connection.h"

#include <poll.h>

#include "base/common/process_state.h"
#include "runtime/client_protocol/unix_socket.h"
#include "runtime/session/session_directory.h"

namespace tgfs {
namespace {

constexpr auto kStatePollInterval = std::chrono::milliseconds(50);
constexpr int kMinStoppedPollCount = 20;  // A pause of under a second is no failure.
constexpr Duration kRemovalTimeout = std::chrono::seconds(5) + kReplyMargin;

tl::unexpected<Error> make_stopped_error(pid_t pid) {
  return make_error(
      ETIMEDOUT, "the front end (PID {}) is stopped or has just been, and did not answer before the deadline",
      pid);
}

}  // namespace

Result<std::shared_ptr<Connection>> Connection::open(const std::string& session_directory) {
  Result<FileDescriptor> socket =
      SessionDirectory::open(session_directory).and_then([](const auto& directory) {
        return client_protocol::connect_to_socket(directory.get_socket_path());
      });
  if (!socket && (socket.error().code == ENOENT || socket.error().code == ECONNREFUSED)) {
    return make_error(ECONNREFUSED, "no session is running in {}; start one with `tgfs up`",
                      resolve_session_path(session_directory));
  }
  if (!socket) return forward_error(socket);
  const Result<ucred> peer = client_protocol::get_peer_credentials(socket->get());
  if (!peer) return forward_error(peer);
  return std::make_shared<Connection>(std::move(*socket), peer->pid, session_directory);
}

Result<Connection::Turn> Connection::take_turn(TimePoint deadline) {
  std::unique_lock lock(mutex_);
  const auto position = turns_.emplace(turns_.end());
  const auto is_first = [&] { return turns_.begin() == position; };
  if (deadline == kNever) position->wait(lock, is_first);
  if (!is_first() && !position->wait_until(lock, deadline, is_first)) {
    turns_.erase(position);
    return make_error(ETIMEDOUT,
                      "other threads used the session for this call's whole timeout, so it was not sent; "
                      "give each thread its own session");
  }
  lock.unlock();
  return Turn(this, [this](void* /*connection*/) {
    while (!deferred_removals_.empty() && !has_canceled_request_) {
      std::ignore = run_request(client_protocol::RemoveDirectoryRequest{deferred_removals_.front()},
                                kRemovalTimeout, /*part_count=*/1, {});
      deferred_removals_.pop_front();
    }
    std::unique_lock end_lock(mutex_);
    for (; !deferred_closes_.empty() && !has_canceled_request_; deferred_closes_.pop_front()) {
      const auto& [request, timeout] = deferred_closes_.front();
      end_lock.unlock();
      std::ignore = run_request(request, timeout, /*part_count=*/1, {});
      end_lock.lock();
    }
    turns_.pop_front();
    if (!turns_.empty()) turns_.front().notify_one();
  });
}

bool Connection::defer_close(const client_protocol::CloseRequest& request, Duration timeout) {
  const std::scoped_lock lock(mutex_);
  if (turns_.empty() && !has_canceled_request_) return false;
  deferred_closes_.emplace_back(request, timeout);
  return true;
}

void Connection::queue_close(const client_protocol::CloseRequest& request, Duration timeout) {
  const std::scoped_lock lock(mutex_);
  deferred_closes_.emplace_back(request, timeout);
}

// Only a probe that the front end does not answer is evidence.
bool Connection::is_front_end_hung() const {
  const auto probe = open(session_directory_);
  if (!probe || (*probe)->front_end_pid_ != front_end_pid_) return false;
  const auto reply = (*probe)->send_request(client_protocol::CountersRequest{}, kReplyMargin);
  return !reply && reply.error().code == ETIMEDOUT;
}

Status Connection::wait_until_closed(Duration timeout) {
  const Result<Turn> turn = take_turn(kNever);
  probe_interval_.reset();
  deadline_ = Clock::now() + timeout;
  return wait_for_event(POLLRDHUP);
}

void Connection::close() {
  const Result<Turn> turn = take_turn(kNever);
  close_socket();
}

// A forked child has a copy of the socket, which must neither keep the connection nor end it.
void Connection::close_socket() {
  if (socket_ && ::getpid() == owner_pid_) ::shutdown(socket_.get(), SHUT_RDWR);
  socket_.reset();
  is_closed_ = true;
}

Result<std::string> Connection::run_request(const client_protocol::Request& request, Duration timeout,
                                            size_t part_count, const PayloadAllocator& allocate_payload) {
  Result<std::string> body = discard_canceled_reply(timeout).and_then([&] {
    is_last_request_open_ = std::holds_alternative<client_protocol::OpenRequest>(request);
    return exchange_frames(client_protocol::encode_frame(request), timeout, part_count, allocate_payload);
  });
  const auto* close_request = std::get_if<client_protocol::CloseRequest>(&request);
  if (close_request != nullptr && has_canceled_request_)
    queue_close({.file = close_request->file, .should_finish = false}, timeout);
  const auto* removal = std::get_if<client_protocol::RemoveDirectoryRequest>(&request);
  if (removal != nullptr && has_canceled_request_ && removal->path.starts_with("groups/temporary-"))
    deferred_removals_.emplace_back(removal->path);
  return body;
}

bool Connection::is_cancellation(const Error& error) const {
  return error == make_stopped_error(front_end_pid_).value();
}

Status Connection::discard_canceled_reply(Duration timeout) {
  cancellation_time_ = kNever;
  if (!has_canceled_request_ || !socket_) return {};
  deadline_ = Clock::now() + timeout;
  if (!wait_for_reply()) return make_stopped_error(front_end_pid_);
  std::string payload;
  const Result<std::string> body = receive_frame([&](size_t size) {
    payload.resize(size);
    return std::span(payload);
  });
  has_canceled_request_ = false;
  if (!body) {
    close_socket();
    return forward_error(body);
  }
  cancellation_time_ = deadline_;
  if (!is_last_request_open_) return {};
  const auto reply = decode_value<client_protocol::ReplyBody<client_protocol::FileId>>(*body);
  if (const auto* id = reply ? std::get_if<client_protocol::FileId>(&*reply) : nullptr)
    queue_close({.file = *id, .should_finish = false}, timeout);
  return {};
}

bool Connection::wait_for_reply() {
  const TimePoint timeout_time = deadline_ - kReplyMargin;
  while (Clock::now() < deadline_) {
    pollfd request{.fd = socket_.get(), .events = POLLIN};
    const int ready_count = ::poll(&request, 1, static_cast<int>(kStatePollInterval.count()));
    if (ready_count < 0 && errno == EINTR) continue;
    if (ready_count != 0) break;
    if (Clock::now() >= cancellation_time_) return false;
    stopped_poll_count_ = is_process_stopped(front_end_pid_) ? stopped_poll_count_ + 1 : 0;
    if (stopped_poll_count_ >= kMinStoppedPollCount && Clock::now() >= timeout_time) return false;
  }
  stopped_poll_count_ = 0;
  return true;
}

Result<std::string> Connection::exchange_frames(std::string_view frame, Duration timeout, size_t part_count,
                                                const PayloadAllocator& allocate_payload) {
  if (frame.size() > client_protocol::kMaxRequestBytes) {
    return make_error(EFBIG, "a request takes at most {} bytes, got {}", client_protocol::kMaxRequestBytes,
                      frame.size());
  }
  if (!socket_) return make_error(ENOTCONN, "the connection to the front end is closed");
  deadline_ = Clock::now() + timeout * static_cast<int64_t>(part_count);
  probe_interval_ = part_count > 1 ? std::optional(timeout - kReplyMargin) : std::nullopt;
  const Status status = send_bytes(frame);
  if (status && can_cancel_ && part_count == 1 && !wait_for_reply()) {
    // A Unix socket takes so few bytes whole or not at all.
    const std::string_view cancellation = client_protocol::get_cancellation_frame();
    has_canceled_request_ = ::send(socket_.get(), cancellation.data(), cancellation.size(), MSG_NOSIGNAL) > 0;
    if (has_canceled_request_) return make_stopped_error(front_end_pid_);
  }
  Result<std::string> body = status.and_then([&] { return receive_frame(allocate_payload); });
  if (!body) close_socket();
  return body;
}

Result<std::string> Connection::receive_frame(const PayloadAllocator& allocate_payload) {
  client_protocol::FrameHeader header;
  if (auto status = receive_bytes({reinterpret_cast<char*>(&header), sizeof header}); !status)
    return forward_error(status);
  if (header.version != client_protocol::kVersion) {
    return make_error(EPROTONOSUPPORT,
                      "the front end has client protocol version {} and this client has {}; use one release "
                      "of tgfs for both",
                      header.version, client_protocol::kVersion);
  }
  std::string body(header.body_size, '\0');
  if (auto status = receive_bytes(body); !status) return forward_error(status);
  const std::span<char> payload =
      allocate_payload ? allocate_payload(header.payload_size) : std::span<char>();
  if (payload.size() != header.payload_size)
    return make_error(EBADMSG, "unexpected payload of {} bytes from the front end", header.payload_size);
  if (auto status = receive_bytes(payload); !status) return forward_error(status);
  return body;
}

Status Connection::send_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t size = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (size >= 0) {
      bytes.remove_prefix(size);
    } else if (errno == EPIPE) {
      return {};  // A front end that refuses a connection has sent the cause.
    } else if (errno != EAGAIN) {
      return make_system_error("cannot send to the front end");
    } else if (Status status = wait_for_event(POLLOUT); !status) {
      return status;
    }
  }
  return {};
}

Status Connection::receive_bytes(std::span<char> buffer) {
  while (!buffer.empty()) {
    const ssize_t size = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
    if (size == 0) return make_error(ECONNRESET, "the front end closed the connection");
    if (size > 0) {
      buffer = buffer.subspan(size);
    } else if (errno != EAGAIN) {
      return make_system_error("cannot receive from the front end");
    } else if (Status status = wait_for_event(POLLIN); !status) {
      return status;
    }
  }
  return {};
}

Status Connection::wait_for_event(short event) {
  while (true) {
    const auto remaining = std::chrono::ceil<std::chrono::milliseconds>(deadline_ - Clock::now());
    // The minimum lets a client that was itself paused past its deadline finish receiving a large reply.
    const bool will_probe = probe_interval_ && *probe_interval_ + kReplyMargin < remaining;
    const auto wait_time =
        will_probe ? std::chrono::ceil<std::chrono::milliseconds>(*probe_interval_) : remaining;
    const int timeout_ms = static_cast<int>(std::max<int64_t>(wait_time.count(), 100));
    pollfd request{.fd = socket_.get(), .events = event};
    const int ready_count = ::poll(&request, 1, timeout_ms);
    if (ready_count > 0) return {};
    if (ready_count < 0 && errno != EINTR) return make_system_error("poll");
    if (ready_count == 0 && will_probe && !is_front_end_hung()) continue;
    if (ready_count == 0 || remaining.count() < 0) {
      return make_error(ETIMEDOUT, "the front end (PID {}) did not answer before the deadline",
                        front_end_pid_);
    }
  }
}

}  // namespace tgfs
