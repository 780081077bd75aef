// The server's end of one client connection: requests in, replies out, without blocking.
#pragma once

#include <deque>

#include <optional>
#include <span>
#include "base/common/chunked_content.h"
#include "base/common/file_descriptor.h"
#include "base/common/memory_budget.h"
#include "runtime/transport/event_loop.h"

namespace tgfs {

// What the streams of one server share.
struct RequestAdmission {
  std::shared_ptr<MemoryBudget> budget;
  uint64_t large_request_bytes = 0;  // Of those that have been admitted and have no reply.
};

class FrameStream {
 public:
  // `on_request` gets a request's body, or the error of the budget that refused it, and must not destroy the
  // stream. `on_closed` must destroy it. A client that sends a request before it has the previous reply is
  // disconnected. `get_max_wait` gets the start of a large request's body, and returns how long it may wait
  // in the socket. `on_canceled` runs if the client cancels a request that has started.
  FrameStream(EventLoop& loop, FileDescriptor socket, std::shared_ptr<RequestAdmission> admission,
              std::function<void(Result<std::string_view>)> on_request,
              std::function<Duration(std::string_view)> get_max_wait, std::function<void()> on_canceled,
              std::function<void()> on_closed);
  FrameStream(const FrameStream&) = delete;
  FrameStream& operator=(const FrameStream&) = delete;
  ~FrameStream() { end_request(); }

  // Sends the reply to the pending request: the output of `encode_frame`, then the payload, which is not
  // copied.
  void send_reply(std::string frame, const ChunkedContent& payload = {});
  // Returns how long the pending request waited in the socket.
  Duration get_wait_duration() const { return wait_duration_; }
  // Returns the process that sent the latest request, or 0 if it is unknown.
  pid_t get_sender_pid() const { return sender_pid_; }

 private:
  ssize_t receive_bytes(std::span<char> buffer);
  // Both return false if the connection has ended.
  bool receive_input();
  bool deliver_request();
  // Returns false if the request whose header has arrived must wait in the socket.
  bool admit_request();
  void end_request();
  void render_payload();
  void flush_output();

  FileDescriptor socket_;
  std::unique_ptr<DescriptorWatch> watch_;
  std::function<void(Result<std::string_view>)> on_request_;
  std::function<Duration(std::string_view)> get_max_wait_;
  std::function<void()> on_canceled_;
  std::shared_ptr<RequestAdmission> admission_;
  MemoryReservation memory_;  // Counts the request until it is delivered, and then the frame of its reply.
  std::optional<Status>
      admission_status_;  // Of the request in `input_`. The body of a refused one is discarded.
  uint64_t discarded_size_ = 0;
  uint64_t large_request_size_ = 0;
  std::optional<TimePoint> wait_start_;
  Duration wait_duration_{};
  std::unique_ptr<Timer> retry_timer_;
  std::string input_;
  std::deque<Bytes> output_;
  ChunkedContent payload_;  // The part that is not yet in `output_`. Empty if that is.
  pid_t sender_pid_ = 0;
  bool is_request_pending_ = false;
};

}  // namespace tgfs
