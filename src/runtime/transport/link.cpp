#include "runtime/transport/link.h"

#include <absl/container/fixed_array.h>
#include <sys/socket.h>

#include <algorithm>

#include "runtime/transport/tcp_socket.h"
#include "runtime/transport/unsent_bytes.h"

namespace tgfs {

Link::Link(LinkId id, EventLoop& loop, const LinkConfig& config, LinkObserver& observer)
    : id_(id), loop_(loop), config_(config), observer_(observer) {}

void Link::attach_stream(TlsStream stream) {
  if (!is_open_) return;
  stream_ = std::move(stream);
  round_trip_time_ = get_tcp_status(stream_->get_descriptor()).round_trip_time;
  watch_ = loop_.watch_descriptor(stream_->get_descriptor(), [this](bool is_readable, bool is_writable) {
    handle_readiness(is_readable, is_writable);
  });
  flush_queue();
}

void Link::send_message(std::string_view message) {
  if (!is_open_ || is_finishing_output_) return;
  if (const Status status = check_message_size(message.size()); !status)
    return schedule_failure(status.error());
  if (message.size() > kMaxSmallMessageBytes) {
    const auto replacement = replace_refused_message(config_.replace_message, message, message.size());
    if (replacement) return send_message(*replacement);
  }
  // The header shares a record with the start of the message. A larger buffer on the stack would move
  // libssl's frames to cold pages.
  absl::FixedArray<char, 1024> record(std::min(kFrameHeaderBytes + message.size(), kMaxPlaintextBytes));
  std::copy_n(encode_frame_header(message.size()).begin(), kFrameHeaderBytes, record.begin());
  const size_t copied_size =
      message.copy(record.data() + kFrameHeaderBytes, record.size() - kFrameHeaderBytes);
  send_bytes({record.data(), kFrameHeaderBytes + copied_size});
  send_bytes(message.substr(copied_size));
}

void Link::finish_output() {
  is_finishing_output_ = true;
  if (is_open_ && stream_) flush_queue();
  if (!stream_ && send_queue_.empty()) schedule_failure({ECANCELED, "the link was never used"});
}

void Link::schedule_failure(Error error) {
  if (!is_open_) return;
  close();
  failure_timer_ = loop_.create_timer([this, cause = std::move(error)] { report_failure(cause); });
  failure_timer_->set_expiry(TimePoint());
}

void Link::close() {
  is_open_ = false;
  watch_.reset();
  failure_timer_.reset();
  stall_timer_.reset();
}

void Link::report_failure(const Error& error) {
  close();
  observer_.handle_failure(id_, error);
}

void Link::handle_readiness(bool is_readable, bool is_writable) {
  const auto self = shared_from_this();
  if (is_writable) flush_queue();
  if (is_readable) receive_messages();
}

// Reads once, so that a large message does not delay the other links.
void Link::receive_messages() {
  // On the stack, it would separate the handler's frames from those that are prefetched at a wakeup.
  thread_local const auto buffer = std::make_unique_for_overwrite<TlsStream::ReadBuffer>();
  const auto input = stream_->read(*buffer);
  if (!input) return report_failure(input.error());
  deliver_messages(*input);
}

void Link::deliver_messages(std::string_view input) {
  while (is_open_) {
    const auto message = decoder_.decode_message(input);
    if (!message) return report_failure(message.error());
    if (!message->has_value()) return;
    observer_.handle_message(id_, **message);
  }
}

// After a write error the output is discarded. Reading delivers what the peer sent before it closed the
// connection, and then fails.
std::string_view Link::write_bytes(std::string_view data) {
  while (!data.empty() && !has_write_failed_) {
    const auto size = stream_->write(data);
    if (size == 0U) return data;
    has_write_failed_ = !size;
    data.remove_prefix(size.value_or(0));
  }
  if (has_write_failed_) shutdown(stream_->get_descriptor(), SHUT_RDWR);
  return {};
}

void Link::send_bytes(std::string_view data) {
  if (stream_ && send_queue_.empty()) data = write_bytes(data);
  if (data.empty()) return;
  append_unsent_bytes(send_queue_, data);
  queued_byte_count_ += data.size();
  if (stream_) watch_->set_interest(true, true);
  if (!stall_timer_) start_stall_timer();
}

// The queue of a paused peer would otherwise keep its part of the budget from all clients.
void Link::start_stall_timer() {
  if (queued_byte_count_ <= kMaxSmallMessageBytes) return stall_timer_.reset();
  has_flushed_bytes_ = false;
  stall_timer_ = loop_.create_timer([this] {
    if (stream_) flush_queue();  // This process may be the one that was paused.
    if (has_flushed_bytes_) return start_stall_timer();
    schedule_failure({ENOBUFS, fmt::format("the peer has not read {} queued bytes", queued_byte_count_)});
  });
  stall_timer_->set_expiry(Clock::now() + config_.stall_timeout);
}

void Link::flush_queue() {
  while (!send_queue_.empty()) {
    std::string_view& data = send_queue_.front().view;
    const size_t sent_size = data.size() - write_bytes(data).size();
    queued_byte_count_ -= sent_size;
    has_flushed_bytes_ |= sent_size > 0;
    data.remove_prefix(sent_size);
    if (!data.empty()) break;
    send_queue_.pop_front();
  }
  watch_->set_interest(true, !send_queue_.empty());
  if (is_finishing_output_ && send_queue_.empty()) shutdown(stream_->get_descriptor(), SHUT_WR);
}

}  // namespace tgfs
