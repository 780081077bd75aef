// A client's calls to the front end: their deadlines, and their continuation at the front end's successor.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <span>

#include "base/common/bytes.h"
#include "base/common/file_descriptor.h"
#include "runtime/client_protocol/frame.h"
#include "runtime/client_protocol/messages.h"
#include "runtime/client_protocol/server_clock.h"

namespace tgfs::client_protocol {

template <typename Value>
using Completion = std::function<void(Result<Value>)>;
// Returns the memory into which a payload of `size` bytes is received.
using PayloadAllocator = std::function<std::span<char>(size_t size)>;

struct CallOptions {
  Duration timeout{};  // For the whole call. kNoTimeout waits until the channel closes.
  PayloadAllocator allocate_payload;
  // If set, the request runs at most once. This precedes the completion of a call that has failed although
  // the front end may have received it.
  std::function<void()> on_unknown_outcome;
  // If set, the request is a ChangeRequest with a tag. When its front end is lost, this runs, and the call
  // continues as the recovery of that write.
  std::function<void()> on_recovery;
  std::function<void(Bytes)> on_shared_payload;  // Precedes the completion. The channel outlives them.
  // The request waits until its start can be dated by the front end's clock. `on_unknown_outcome` implies it.
  bool needs_server_time = false;
  // If the call is lost with its connection, it fails only when no node can start it any more.
  bool has_members = false;
};

// Returns the `timeout` of the path `text`, or the default if that is malformed.
Duration get_path_timeout(std::string_view text);

// Single-threaded and non-blocking. Its owner polls `get_descriptor` until `get_wakeup`, and calls `advance`.
// Each completion runs exactly once, possibly before its call returns.
class Channel {
 public:
  // Returns a new non-blocking stream to the front end. It fails only if the session has ended.
  using Connector = std::function<Result<FileDescriptor>()>;

  // Without `reconnect`, the end of `stream` closes the channel.
  Channel(FileDescriptor stream, Connector reconnect, bool is_mount);

  template <typename Message>
  void start_call(const Message& request, CallOptions options, Completion<typename Message::Reply> on_done) {
    add_call(request, std::move(options), [on_done = std::move(on_done)](Result<std::string_view> bytes) {
      auto body = bytes.and_then(decode_value<ReplyBody<typename Message::Reply>>);
      if (!body) return on_done(forward_error(body));
      if (const Error* error = std::get_if<Error>(&*body)) return on_done(tl::unexpected(*error));
      on_done(std::get<1>(std::move(*body)));
    });
  }
  // Sends a request that has no response. It ends with its connection.
  void post_request(const Request& request);

  // `make_request` gives the request that restores a resource on each later connection, before any call.
  // Returns an ID, which no forked process uses too.
  uint64_t add_resource(std::function<std::optional<Request>()> make_request);
  void remove_resource(uint64_t id) { resources_.erase(id); }

  // -1 if the channel is closed. `advance` may replace the descriptor.
  int get_descriptor() const { return close_cause_ ? -1 : stream_.get(); }
  bool has_output() const { return !output_.empty() && !is_awaiting_server_time_; }
  TimePoint get_wakeup() const { return expiries_.empty() ? kNever : expiries_.begin()->first; }
  // `on_closing` runs before each close of the descriptor, and `on_change` after a change of these three
  // values outside `advance`.
  void set_observers(std::function<void()> on_closing, std::function<void()> on_change);
  // `on_barrier` must start the calls that are ready.
  void set_barrier_handler(std::function<void()> on_barrier) { on_barrier_ = std::move(on_barrier); }
  void advance();

  // Fails each pending call with `cause`, and later ones with ENOTCONN. The descriptor stays open.
  void close(const Error& cause);
  // The stream leads to another host, so round trips are slow.
  void mark_as_remote() { is_remote_ = true; }
  bool is_remote() const { return is_remote_; }
  // Returns how much of a long content to request at once. The responses to later calls wait behind it.
  uint64_t get_window_bytes() const { return is_remote_ || is_forwarded_ ? window_bytes_ : kSlotBytes; }
  uint64_t get_client_key() const;
  bool is_closed() const { return close_cause_.has_value(); }

 private:
  static constexpr uint64_t kMinWindowBytes = uint64_t{256} << 10;

  using Frame = std::shared_ptr<std::string>;

  struct Call {
    Frame frame;
    CallOptions options;
    Completion<std::string_view> on_done;
    TimePoint start_time;
    TimePoint expiry;
    bool is_sent = false;  // Wholly, on the current connection.
    int loss_count = 0;    // Of the connections that ended after it was sent.
    bool is_lost = false;  // Its connection has ended, and it is not sent again.
  };

  struct Output {
    Frame frame;
    CallId call = kNoCall;
    size_t sent_size = 0;
  };

  // The response that is being received.
  struct Input {
    ResponseHeader header;
    std::string body;
    std::optional<std::span<char>> payload;  // What is missing. Its data is null if it is being discarded.
    size_t received_size = 0;                // Of the header and the body.
    TimePoint payload_start_time;
  };

  void add_call(const Request& request, CallOptions options, Completion<std::string_view> on_done);
  void set_expiry(CallId id, TimePoint expiry);
  void finish_call(CallId id, Result<std::string_view> body);
  // Fails a call whose response will not arrive.
  void abandon_call(CallId id, Error cause);
  void send_hello(uint64_t restore_count);
  // Sets the times of the first output's header. Returns false if the request must wait for them.
  bool date_request(Output& output);
  void flush_output();
  void handle_hello_reply(const HelloRequest::Reply& reply);
  void handle_progress(CallId id);
  // Returns false at the end of the stream.
  bool receive_input();
  ssize_t receive_message(std::span<char> destination);
  Result<Bytes> get_shared_payload(const ResponseHeader& header);
  ssize_t receive_bytes(std::span<char> destination);
  void start_payload();
  void deliver_response();
  void update_window(const Input& input);
  void replace_stream();

  FileDescriptor stream_;
  Connector reconnect_;
  bool is_mount_;
  bool is_remote_ = false;
  bool is_forwarded_ = false;  // As in HelloRequest::Reply.
  std::optional<uint32_t> lineage_id_;
  uint64_t term_ = 0;
  uint64_t client_key_ = 0;  // Without the PID, which sets a forked process apart.
  std::optional<Error> close_cause_;
  std::function<void()> on_closing_ = [] {};
  std::function<void()> on_change_ = [] {};
  std::function<void()> on_barrier_ = [] {};
  std::map<CallId, Call> calls_;
  std::set<std::pair<TimePoint, CallId>> expiries_;
  std::map<uint64_t, std::function<std::optional<Request>()>> resources_;
  std::deque<Output> output_;
  Input input_;
  std::string buffer_;  // Received bytes, of which those from `buffer_offset_` on are not yet in `input_`.
  size_t buffer_offset_ = 0;
  std::shared_ptr<const char> arena_;  // The mapping of the connection's memfd.
  uint64_t window_bytes_ = kMinWindowBytes;
  ServerClock server_clock_;
  bool has_hello_reply_ = false;  // On the current connection.
  bool is_awaiting_server_time_ = false;
  CallId hello_id_ = kNoCall;
  // The pending HelloRequest or ClockRequest, and the time before it was sent.
  std::optional<std::pair<CallId, TimePoint>> clock_call_;
  uint64_t last_id_ = 0;
  int silent_connection_count_ = 0;  // Successive ones that ended without any response.
};

}  // namespace tgfs::client_protocol
