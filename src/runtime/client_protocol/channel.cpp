#include "runtime/client_protocol/channel.h"

#include <sys/mman.h>
#include <sys/random.h>
#include <sys/socket.h>

#include "base/common/write_expiry_limit.h"
#include "base/selectors/path.h"
#include "runtime/client_protocol/unix_socket.h"

namespace tgfs::client_protocol {
namespace {

constexpr size_t kArenaBytes = kSlotCount * kSlotBytes;
constexpr size_t kBufferBytes = 16 << 10;
// `advance` returns after this much input, so that a large response delays no deadline.
constexpr size_t kMaxBytesPerTurn = 4 << 20;
// A call that has lost its front end this often may be the cause, and is not repeated.
constexpr int kMaxLossCount = 10;
constexpr int kMaxSilentConnectionCount =
    32;  // A peer that closes each at once is no front end of this user.

// Returns the frame that asks for the outcomes of the write in `frame`.
std::string make_recovery_frame(std::string_view frame) {
  RequestHeader header;
  std::memcpy(&header, frame.data(), sizeof header);
  Request request = decode_value<Request>(frame.substr(sizeof header)).value();
  std::get<ChangeRequest>(request).tag.is_recovery = true;
  return encode_frame(header, request);
}

Error make_reset_error() { return {ECONNRESET, "the front end closed the connection"}; }

}  // namespace

Duration get_path_timeout(std::string_view text) {
  if (text.find("timeout") == std::string_view::npos) return GroupOptions().timeout;
  return parse_path(text.substr(0, text.find_last_not_of(" \r\n") + 1)).value_or(Path{}).options.timeout;
}

Channel::Channel(FileDescriptor stream, Connector reconnect, bool is_mount)
    : stream_(std::move(stream)), reconnect_(std::move(reconnect)), is_mount_(is_mount) {
  std::ignore = ::getentropy(&client_key_, sizeof client_key_);
  send_hello(/*restore_count=*/0);
}

void Channel::set_observers(std::function<void()> on_closing, std::function<void()> on_change) {
  on_closing_ = std::move(on_closing);
  on_change_ = std::move(on_change);
}

uint64_t Channel::get_client_key() const { return client_key_ == 0 ? 0 : client_key_ + ::getpid(); }

void Channel::send_hello(uint64_t restore_count) {
  hello_id_ = ++last_id_;
  const RequestHeader header{.call = hello_id_, .start_time = Clock::now(), .timeout = kNoTimeout};
  clock_call_ = {hello_id_, header.start_time};
  const Request hello =
      HelloRequest{get_clock_id(), lineage_id_, is_mount_, term_, get_client_key(), restore_count};
  output_.push_front({std::make_shared<std::string>(encode_frame(header, hello))});
}

void Channel::add_call(const Request& request, CallOptions options, Completion<std::string_view> on_done) {
  if (close_cause_) {
    // The front end's refusal of a connection can precede its first call.
    const bool is_refusal =
        close_cause_->code == EKEYREJECTED || (!lineage_id_ && close_cause_->code != ECONNRESET);
    return on_done(is_refusal ? tl::unexpected(*close_cause_)
                              : make_error(ENOTCONN, "the connection to the front end is closed"));
  }
  const RequestHeader header{.call = ++last_id_, .start_time = Clock::now(), .timeout = options.timeout};
  auto frame = std::make_shared<std::string>(encode_frame(header, request));
  if (frame->size() > kMaxRequestBytes) {
    return on_done(
        make_error(EFBIG, "a request takes at most {} bytes, got {}", kMaxRequestBytes, frame->size()));
  }
  output_.push_back({frame, header.call});
  options.needs_server_time |= options.on_unknown_outcome != nullptr;
  calls_[header.call] = {std::move(frame), std::move(options), std::move(on_done), header.start_time};
  set_expiry(header.call, header.start_time + header.timeout + kDeadlineTolerance);
  flush_output();
  on_change_();
}

void Channel::post_request(const Request& request) {
  if (close_cause_) return;
  output_.push_back({std::make_shared<std::string>(encode_frame(RequestHeader{}, request))});
  flush_output();
  on_change_();
}

uint64_t Channel::add_resource(std::function<std::optional<Request>()> make_request) {
  const uint64_t id = ++last_id_ << 22 | static_cast<uint64_t>(::getpid());
  resources_[id] = std::move(make_request);
  return id;
}

void Channel::set_expiry(CallId id, TimePoint expiry) {
  expiries_.erase({std::exchange(calls_.at(id).expiry, expiry), id});
  expiries_.emplace(expiry, id);
}

void Channel::finish_call(CallId id, Result<std::string_view> body) {
  const auto entry = calls_.extract(id);
  if (entry.empty()) return;
  expiries_.erase({entry.mapped().expiry, id});
  if (input_.payload && input_.header.call == id)
    input_.payload = std::span<char>(static_cast<char*>(nullptr), input_.payload->size());
  entry.mapped().on_done(std::move(body));
}

void Channel::abandon_call(CallId id, Error cause) {
  const auto found = calls_.find(id);
  if (found == calls_.end()) return;
  const Call& call = found->second;
  // The rest of a frame must follow its start. The front end then refuses it, because its deadline has
  // passed.
  std::erase_if(output_, [id](const Output& output) { return output.call == id && output.sent_size == 0; });
  is_awaiting_server_time_ = false;
  const bool is_started = !output_.empty() && output_.front().call == id;
  // A write that has timed out always gets a report, so that `results/last` is no earlier one.
  if (call.options.on_unknown_outcome && (call.is_sent || is_started || cause.code == ETIMEDOUT)) {
    cause.message += "; the outcome is unknown";
    call.options.on_unknown_outcome();
  }
  finish_call(id, tl::unexpected(std::move(cause)));
}

// Invariant: a request with effects follows the reply to the hello, so it reaches no front end that refuses
// the connection. And it expires at the front end no later than here, whatever has delayed it.
bool Channel::date_request(Output& output) {
  const auto found = calls_.find(output.call);
  if (found == calls_.end()) return true;
  const Call& call = found->second;
  const std::optional<TimePoint> server_time =
      has_hello_reply_ ? server_clock_.convert_start_time(call.start_time, call.options.timeout,
                                                          call.options.needs_server_time)
                       : std::nullopt;
  if (!server_time && call.options.needs_server_time) return false;
  const RequestHeader header{.body_size = output.frame->size() - sizeof header,
                             .call = output.call,
                             .start_time = server_time.value_or(call.start_time),
                             .timeout = call.options.timeout,
                             .has_server_time = server_time ? 1U : 0U};
  std::memcpy(output.frame->data(), &header, sizeof header);
  return true;
}

// After an error, the stream is readable, and `advance` finds its end.
void Channel::flush_output() {
  while (!output_.empty() && !close_cause_) {
    is_awaiting_server_time_ = output_.front().sent_size == 0 && !date_request(output_.front());
    if (is_awaiting_server_time_) {
      if (clock_call_) return;
      const RequestHeader header{.call = ++last_id_, .start_time = Clock::now(), .timeout = kNoTimeout};
      clock_call_ = {header.call, header.start_time};
      output_.push_front({std::make_shared<std::string>(encode_frame(header, Request(ClockRequest{})))});
      continue;
    }
    Output& output = output_.front();
    const std::string_view bytes = std::string_view(*output.frame).substr(output.sent_size);
    const ssize_t size = ::send(stream_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (size < 0) return;
    if ((output.sent_size += size) < output.frame->size()) continue;
    if (const auto found = calls_.find(output.call); found != calls_.end()) found->second.is_sent = true;
    output_.pop_front();
  }
}

void Channel::advance() {
  // A response that has arrived counts, even if this process was stopped beyond the deadline.
  const TimePoint now = Clock::now();
  const CallId receiving_call = input_.payload ? input_.header.call : kNoCall;
  const size_t missing_size = input_.payload ? input_.payload->size() : 0;
  if (!close_cause_ && !receive_input()) replace_stream();
  flush_output();
  // So does one that a front end of this host is copying, which only a lack of CPU time can delay.
  if (!is_remote_ && !is_forwarded_ && input_.payload && calls_.contains(input_.header.call) &&
      (input_.header.call != receiving_call || input_.payload->size() != missing_size))
    set_expiry(input_.header.call,
               std::max(calls_.at(input_.header.call).expiry, Clock::now() + kDeadlineTolerance));
  while (get_wakeup() <= now) {
    const CallId id = expiries_.begin()->second;
    if (calls_.at(id).is_lost) {
      abandon_call(id, make_reset_error());
      continue;
    }
    const bool is_arriving = input_.payload && input_.header.call == id;
    abandon_call(id, {ETIMEDOUT, fmt::format("{} within the timeout of {}",
                                             is_arriving ? "only a part of the response arrived"
                                                         : "the front end did not answer",
                                             format_duration(calls_.at(id).options.timeout))});
  }
}

ssize_t Channel::receive_message(std::span<char> destination) {
  iovec vector{destination.data(), destination.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{
      .msg_iov = &vector, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  const ssize_t size = ::recvmsg(stream_.get(), &message, MSG_CMSG_CLOEXEC);
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message); size > 0 && header != nullptr) {
    int descriptor = -1;
    std::memcpy(&descriptor, CMSG_DATA(header), sizeof descriptor);
    const FileDescriptor file(descriptor);
    void* const data = ::mmap(nullptr, kArenaBytes, PROT_READ, MAP_SHARED, file.get(), 0);
    if (data != MAP_FAILED)
      arena_ = {static_cast<char*>(data), [](char* address) { ::munmap(address, kArenaBytes); }};
  }
  return size;
}

Result<Bytes> Channel::get_shared_payload(const ResponseHeader& header) {
  // The slot then stays in use, so the front end soon sends every payload through the stream.
  if (!arena_ || header.slot_index >= kSlotCount || header.shared_size > kSlotBytes)
    return make_error(ENOMEM, "cannot map the memory that the front end shares");
  const auto release_slot = [this, arena = arena_, index = header.slot_index](const void* /*data*/) {
    if (arena == arena_) post_request(ReleaseSlotRequest{index});
  };
  const char* const data = arena_.get() + header.slot_index * kSlotBytes;
  return Bytes{{data, header.shared_size}, std::shared_ptr<const void>(data, release_slot)};
}

// Small responses take one system call together, and a large payload goes straight to its destination.
ssize_t Channel::receive_bytes(std::span<char> destination) {
  if (buffer_offset_ == buffer_.size()) {
    if (destination.data() != nullptr && destination.size() >= kBufferBytes)
      return receive_message(destination);
    std::array<char, kBufferBytes> bytes;
    const ssize_t size = receive_message(bytes);
    if (size <= 0) return size;
    buffer_.assign(bytes.data(), size);
    buffer_offset_ = 0;
  }
  const size_t size = std::min(destination.size(), buffer_.size() - buffer_offset_);
  if (destination.data() != nullptr) buffer_.copy(destination.data(), size, buffer_offset_);
  buffer_offset_ += size;
  return static_cast<ssize_t>(size);
}

bool Channel::receive_input() {
  constexpr size_t kHeaderBytes = sizeof(ResponseHeader);
  for (size_t turn_size = 0;
       !close_cause_ && (turn_size < kMaxBytesPerTurn || buffer_offset_ < buffer_.size());) {
    const std::span header(reinterpret_cast<char*>(&input_.header), kHeaderBytes);
    const std::span<char> destination =
        input_.payload ? *input_.payload
        : input_.received_size < kHeaderBytes
            ? header.subspan(input_.received_size)
            : std::span(input_.body).subspan(input_.received_size - kHeaderBytes);
    const ssize_t size = receive_bytes(destination);
    if (size <= 0) return size < 0 && errno == EAGAIN;
    turn_size += size;
    if (input_.payload) {
      char* const data = destination.data();
      input_.payload = std::span(data != nullptr ? data + size : data, destination.size() - size);
    } else {
      input_.received_size += size;
      if (const uint64_t version = read_version({header.data(), input_.received_size}); version != kVersion) {
        close(
            {EPROTONOSUPPORT, fmt::format("the front end has client protocol version {} and this client has "
                                          "{}; use one release of tgfs for both",
                                          version, kVersion)});
        break;
      }
      if (input_.received_size == kHeaderBytes) input_.body.resize(input_.header.body_size);
      if (input_.received_size == kHeaderBytes + input_.body.size()) start_payload();
    }
    if (input_.payload && input_.payload->empty()) deliver_response();
  }
  return true;
}

void Channel::start_payload() {
  const auto [version, body_size, payload_size, id, shared_size, slot_index, send_time] = input_.header;
  input_.payload = std::span<char>(static_cast<char*>(nullptr), payload_size);
  if (payload_size >= kMinWindowBytes) input_.payload_start_time = Clock::now();
  const auto found = calls_.find(id);
  if (found == calls_.end() || body_size == 0 || !found->second.options.allocate_payload) return;
  try {
    const std::span<char> memory = found->second.options.allocate_payload(payload_size);
    if (memory.size() != payload_size)
      return finish_call(id, make_error(EBADMSG, "unexpected payload of {} bytes", payload_size));
    input_.payload = memory;
  } catch (const std::bad_alloc&) {
    abandon_call(id, {ENOMEM, fmt::format("out of memory for a response of {} bytes", payload_size)});
  }
}

// The buffers on the way can make a small payload seem fast, so the window grows only in steps.
void Channel::update_window(const Input& input) {
  constexpr Duration kWindowDuration = std::chrono::milliseconds(250);
  constexpr double kMaxGrowthFactor = 4;
  if (input.header.payload_size < kMinWindowBytes) return;
  const std::chrono::duration<double> duration = Clock::now() - input.payload_start_time;
  const double factor = std::min(kWindowDuration / duration, kMaxGrowthFactor);
  window_bytes_ = std::clamp(static_cast<uint64_t>(static_cast<double>(input.header.payload_size) * factor),
                             kMinWindowBytes, kSlotBytes);
}

void Channel::deliver_response() {
  const Input input = std::exchange(input_, {});
  update_window(input);
  const CallId id = input.header.call;
  silent_connection_count_ = 0;
  std::optional<TimePoint> request_time;
  if (const auto found = calls_.find(id); found != calls_.end()) request_time = found->second.start_time;
  if (clock_call_ && clock_call_->first == id) request_time = std::exchange(clock_call_, {})->second;
  if (request_time && input.header.send_time != TimePoint())
    server_clock_.record_response(*request_time, input.header.send_time, Clock::now());
  if (id == kNoCall || id == hello_id_) {
    const auto reply = decode_value<ReplyBody<HelloRequest::Reply>>(input.body);
    if (!reply || reply->index() == 0) return close(reply ? std::get<Error>(*reply) : reply.error());
    handle_hello_reply(std::get<1>(*reply));
  } else if (id == kBarrierCall) {
    on_barrier_();
    post_request(decode_value<BarrierRequest>(input.body).value_or(BarrierRequest{}));
  } else if (input.header.shared_size != 0) {
    const Result<Bytes> payload = get_shared_payload(input.header);
    if (payload && calls_.contains(id) && calls_.at(id).options.on_shared_payload)
      calls_.at(id).options.on_shared_payload(*payload);
    finish_call(id, payload.map([&](const Bytes& /*bytes*/) { return std::string_view(input.body); }));
  } else if (!input.body.empty()) {
    finish_call(id, input.body);
  } else if (calls_.contains(id)) {
    handle_progress(id);
  }
}

void Channel::handle_hello_reply(const HelloRequest::Reply& reply) {
  has_hello_reply_ = true;
  lineage_id_ = reply.lineage_id;
  term_ = reply.term;
  is_forwarded_ = reply.is_forwarded;
  if (reply.clock_digest == get_clock_digest()) server_clock_.set_shared();
  // Invariant: a write returns before its expiry only once the front end knows that. The hello has made it
  // revoke the calls of the earlier connections, which it may have taken for live until now.
  std::vector<CallId> lost_calls;
  for (const auto& [id, call] : calls_) {
    if (call.is_lost) lost_calls.push_back(id);
  }
  // But a successor does not know the expiry that its predecessor has sent to the nodes.
  for (const CallId id : lost_calls) {
    if (const auto found = calls_.find(id); found != calls_.end() && found->second.options.has_members) {
      set_expiry(id, std::min(found->second.expiry, Clock::now() + kMaxExpiryDistance));
    } else {
      abandon_call(id, make_reset_error());
    }
  }
}

void Channel::handle_progress(CallId id) {
  const TimePoint now = Clock::now();
  const CallOptions& options = calls_.at(id).options;
  set_expiry(id, now + options.timeout + kDeadlineTolerance);
  if (!options.needs_server_time) return;
  const std::optional<TimePoint> server_time = server_clock_.convert_start_time(now, kNoTimeout);
  if (!server_time) return;
  const RequestHeader header{.start_time = *server_time, .timeout = options.timeout, .has_server_time = 1};
  output_.push_back({std::make_shared<std::string>(encode_frame(header, Request(RenewChangeRequest{id})))});
}

// Invariant: a request with effects is sent again only if no front end can have received all of it.
void Channel::replace_stream() {
  const Error cause = make_reset_error();
  if (!reconnect_ || ++silent_connection_count_ > kMaxSilentConnectionCount) return close(cause);
  Result<FileDescriptor> stream = reconnect_();
  if (!stream) return close(cause);
  on_closing_();
  stream_ = std::move(*stream);
  input_ = {};
  arena_.reset();
  buffer_.clear();
  buffer_offset_ = 0;
  output_.clear();
  server_clock_ = {};
  has_hello_reply_ = is_awaiting_server_time_ = false;
  uint64_t restore_count = 0;
  for (const auto& [id, make_request] : resources_) {
    const std::optional<Request> request = make_request();
    if (!request) continue;
    restore_count += std::holds_alternative<RestoreRequest>(*request) ? 1 : 0;
    output_.push_back({std::make_shared<std::string>(encode_frame(RequestHeader{}, *request))});
  }
  send_hello(restore_count);
  std::vector<CallId> lost_calls;
  for (auto& [id, call] : calls_) {
    if (call.is_sent && call.options.on_recovery) {
      call.frame = std::make_shared<std::string>(make_recovery_frame(*call.frame));
      call.options.on_unknown_outcome = nullptr;
      std::exchange(call.options.on_recovery, nullptr)();
    }
    if (call.is_sent && call.options.on_unknown_outcome) {
      call.is_lost = true;
    } else if (call.is_sent && ++call.loss_count >= kMaxLossCount && call.options.timeout != kNoTimeout) {
      lost_calls.push_back(id);
    } else {
      call.is_sent = false;
      output_.push_back({call.frame, id});
    }
  }
  for (const CallId id : lost_calls) abandon_call(id, cause);
}

void Channel::close(const Error& cause) {
  if (close_cause_) return;
  close_cause_ = cause;
  on_closing_();
  output_.clear();
  while (!calls_.empty()) abandon_call(calls_.begin()->first, cause);
}

}  // namespace tgfs::client_protocol
