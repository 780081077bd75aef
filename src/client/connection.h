// A client's blocking connection to the front end.
#pragma once

#include <functional>
#include <mutex>
#include <span>

#include "base/common/file_descriptor.h"
#include "base/common/time.h"
#include "runtime/client_protocol/frame.h"
#include "runtime/client_protocol/messages.h"

namespace tgfs {

// Thread-safe; calls run one at a time. A failure to send or receive, a timeout included, closes the
// connection.
class Connection {
 public:
  // Returns the memory into which a payload of `size` bytes is received.
  using PayloadAllocator = std::function<std::span<char>(size_t size)>;

  // Takes the value of `--session`. Returns ECONNREFUSED if no front end runs there.
  static Result<std::shared_ptr<Connection>> open(const std::string& session_directory);
  Connection(FileDescriptor socket, pid_t front_end_pid)
      : socket_(std::move(socket)), front_end_pid_(front_end_pid) {}

  pid_t get_front_end_pid() const { return front_end_pid_; }

  template <typename Request>
  Result<typename Request::Reply> send_request(const Request& request, Duration timeout,
                                               const PayloadAllocator& allocate_payload = {}) {
    const Result<std::string> bytes = exchange_frames(
        client_protocol::encode_frame(client_protocol::Request(request)), timeout, allocate_payload);
    if (!bytes) return forward_error(bytes);
    auto body = decode_value<client_protocol::ReplyBody<typename Request::Reply>>(*bytes);
    if (!body) return forward_error(body);
    if (const Error* error = std::get_if<Error>(&*body)) return tl::unexpected(*error);
    return std::get<typename Request::Reply>(std::move(*body));
  }

  // Waits until the front end closes the connection.
  Status wait_until_closed(Duration timeout);
  void close();

 private:
  void close_socket();
  Result<std::string> exchange_frames(std::string_view frame, Duration timeout,
                                      const PayloadAllocator& allocate_payload);
  Result<std::string> receive_frame(const PayloadAllocator& allocate_payload);
  Status send_bytes(std::string_view bytes);
  Status receive_bytes(std::span<char> buffer);
  Status wait_for_event(short event);

  std::mutex mutex_;
  FileDescriptor socket_;
  pid_t front_end_pid_;
  const pid_t owner_pid_ = ::getpid();
  TimePoint deadline_;  // Of the call that holds `mutex_`.
};

}  // namespace tgfs
