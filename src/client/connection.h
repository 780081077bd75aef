// A client's blocking connection to the front end.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <list>
#include <mutex>
#include <span>

#include "base/common/file_descriptor.h"
#include "base/common/time.h"
#include "runtime/client_protocol/frame.h"
#include "runtime/client_protocol/messages.h"

namespace tgfs {

// The front end keeps a path's deadline itself. This margin only detects a front end that hangs.
inline constexpr Duration kReplyMargin = std::chrono::seconds(2);

// Thread-safe; calls run one at a time, in order. A failure to send or receive, a timeout included, closes
// the connection. A call that times out behind those of other threads sends nothing, and leaves it open.
// So does a canceled call.
class Connection {
 public:
  // Returns the memory into which a payload of `size` bytes is received.
  using PayloadAllocator = std::function<std::span<char>(size_t size)>;

  // Takes the value of `--session`. Returns ECONNREFUSED if no front end runs there.
  static Result<std::shared_ptr<Connection>> open(const std::string& session_directory);
  Connection(FileDescriptor socket, pid_t front_end_pid, std::string session_directory = {})
      : socket_(std::move(socket)),
        front_end_pid_(front_end_pid),
        session_directory_(std::move(session_directory)) {}

  pid_t get_front_end_pid() const { return front_end_pid_; }

  // From now on, a call does not wait for kReplyMargin if the front end has been stopped for a second.
  void enable_cancellation() { can_cancel_ = true; }

  // `timeout` includes kReplyMargin, and applies to each of the `part_count` operations that the request
  // takes.
  // With `must_send`, the call waits for those of other threads without a deadline.
  template <typename Request>
  Result<typename Request::Reply> send_request(const Request& request, Duration timeout,
                                               const PayloadAllocator& allocate_payload = {},
                                               size_t part_count = 1, bool must_send = false) {
    // A close that was not sent would leave its file open.
    must_send |= std::is_same_v<Request, client_protocol::CloseRequest>;
    const Result<Turn> turn =
        take_turn(must_send ? kNever : Clock::now() + std::max(timeout - kReplyMargin, timeout / 4));
    if (!turn) return forward_error(turn);
    const Result<std::string> bytes = run_request(request, timeout, part_count, allocate_payload);
    if (!bytes) return forward_error(bytes);
    auto body = decode_value<client_protocol::ReplyBody<typename Request::Reply>>(*bytes);
    if (!body) return forward_error(body);
    if (const Error* error = std::get_if<Error>(&*body)) return tl::unexpected(*error);
    return std::get<typename Request::Reply>(std::move(*body));
  }

  // If another thread's call is running, or a canceled one lacks its reply, leaves `request` for the end of
  // the next call that has one, and returns true.
  // Nobody sees the reply.
  bool defer_close(const client_protocol::CloseRequest& request, Duration timeout);

  // Waits until the front end closes the connection.
  Status wait_until_closed(Duration timeout);
  void close();
  bool is_closed() const { return is_closed_; }
  bool is_cancellation(const Error& error) const;

 private:
  // Its owner has the exclusive use of the socket.
  using Turn = std::shared_ptr<void>;

  Result<Turn> take_turn(TimePoint deadline);
  void close_socket();
  bool is_front_end_hung() const;
  Result<std::string> run_request(const client_protocol::Request& request, Duration timeout,
                                  size_t part_count, const PayloadAllocator& allocate_payload);
  void queue_close(const client_protocol::CloseRequest& request, Duration timeout);
  Status discard_canceled_reply(Duration timeout);
  // Returns false if the front end is stopped at the call's timeout, or at `cancellation_time_`.
  bool wait_for_reply();
  Result<std::string> exchange_frames(std::string_view frame, Duration timeout, size_t part_count,
                                      const PayloadAllocator& allocate_payload);
  Result<std::string> receive_frame(const PayloadAllocator& allocate_payload);
  Status send_bytes(std::string_view bytes);
  Status receive_bytes(std::span<char> buffer);
  Status wait_for_event(short event);

  std::mutex mutex_;                          // Guards `turns_` and `deferred_closes_`.
  std::list<std::condition_variable> turns_;  // The first is that of the running call.
  std::list<std::pair<client_protocol::CloseRequest, Duration>> deferred_closes_;  // Each with its timeout.
  std::list<std::string> deferred_removals_;  // Of temporary groups, whose removal was canceled.
  FileDescriptor socket_;
  std::atomic<bool> is_closed_ = false;
  bool can_cancel_ = false;
  std::atomic<bool> has_canceled_request_ = false;  // Until its reply is discarded.
  bool is_last_request_open_ = false;
  int stopped_poll_count_ = 0;  // Successive polls that found the front end stopped.
  pid_t front_end_pid_;
  std::string session_directory_;
  const pid_t owner_pid_ = ::getpid();
  // Of the running call.
  TimePoint deadline_;
  TimePoint cancellation_time_ = kNever;  // Set if the call first had to await the reply to a canceled one.
  std::optional<Duration> probe_interval_;
};

}  // namespace tgfs
