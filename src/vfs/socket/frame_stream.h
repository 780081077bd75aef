// The server's end of one client connection: requests in, responses out, without blocking.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>

#include "base/common/chunked_content.h"
#include "base/common/file_descriptor.h"
#include "base/common/memory_budget.h"
#include "runtime/client_protocol/frame.h"
#include "runtime/transport/event_loop.h"

namespace tgfs {

// What the streams of one server share.
struct RequestAdmission {
  std::shared_ptr<MemoryBudget> budget;
  uint64_t large_request_bytes = 0;  // Of those that have been admitted and have no response.
};

// One call of a client, with its times on this process's clock.
struct ClientCall {
  client_protocol::CallId id = client_protocol::kNoCall;
  TimePoint start_time;
  Duration timeout{};

  Duration get_wait_duration() const { return Clock::now() - start_time; }
  // The client waits at least until then.
  TimePoint get_expiry() const { return client_protocol::compute_call_expiry(start_time, timeout); }
};

class FrameStream {
 public:
  // `on_request` gets a request's body, or the error of the budget or deadline that refused it, and must not
  // destroy the stream. `on_closed` may destroy it, and otherwise the stream discards all responses.
  FrameStream(EventLoop& loop, FileDescriptor socket, std::shared_ptr<RequestAdmission> admission,
              std::function<void(const ClientCall&, Result<std::string_view>)> on_request,
              std::function<void()> on_closed);
  FrameStream(const FrameStream&) = delete;
  FrameStream& operator=(const FrameStream&) = delete;
  ~FrameStream();

  // Without `has_same_clock`, a request that its client has not dated starts at its arrival. The requests
  // of a mount belong to many programs, so none of them waits in the socket for memory.
  void configure_client(bool has_same_clock, bool is_mount);
  // `frame` is the output of `encode_frame`. The payload follows it, and is not copied.
  void send_response(client_protocol::CallId id, std::string frame, const ChunkedContent& payload = {},
                     FileDescriptor attachment = {});
  // Restarts the client's timeout of `call` periodically, until its response.
  void report_progress(const ClientCall& call);
  // Runs no further request. The client closes the connection when it has the cause.
  void ignore_requests() { is_ignoring_requests_ = true; }
  // Whether the start of a call has arrived, but the call has not run.
  bool has_unfinished_request() const;
  bool is_closed() const { return !watch_; }
  // Returns the process that sent the latest request, or 0 if it is unknown.
  pid_t get_sender_pid() const { return sender_pid_; }

 private:
  struct Response {
    std::deque<Bytes> chunks;
    ChunkedContent payload;  // The part that is not yet in `chunks`. Empty if those are.
    uint64_t storage_bytes = 0;
    FileDescriptor attachment;  // Goes with the first byte.
  };

  void handle_input();
  ssize_t receive_bytes(std::span<char> buffer);
  // Returns false if the connection has ended.
  bool receive_input();
  ClientCall make_call(const client_protocol::RequestHeader& header) const;
  // Returns false if the request must wait in the socket.
  bool admit_request(const client_protocol::RequestHeader& header);
  void deliver_request(const client_protocol::RequestHeader& header);
  void queue_frame(std::string frame, const ChunkedContent& payload, FileDescriptor attachment = {});
  void flush_output();
  void update_interest();

  EventLoop& loop_;
  FileDescriptor socket_;
  std::unique_ptr<DescriptorWatch> watch_;
  std::function<void(const ClientCall&, Result<std::string_view>)> on_request_;
  std::function<void()> on_closed_;
  std::shared_ptr<RequestAdmission> admission_;
  MemoryReservation input_memory_;
  MemoryReservation output_memory_;
  std::optional<Status> admission_status_;  // Of the first request. The body of a refused one is discarded.
  std::map<client_protocol::CallId, uint64_t> large_request_sizes_;
  std::map<client_protocol::CallId, std::unique_ptr<Timer>> progress_timers_;
  std::unique_ptr<Timer> retry_timer_;
  std::string input_;
  std::deque<Response> output_;
  pid_t sender_pid_ = 0;
  bool has_same_clock_ = false;
  bool is_mount_ = false;
  bool is_waiting_for_memory_ = false;
  bool is_ignoring_requests_ = false;
};

}  // namespace tgfs
