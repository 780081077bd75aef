#include "runtime/client_protocol/event_reader.h"

namespace tgfs::client_protocol {

void EventReader::fetch_result(Completion<bool> on_done) {
  const auto payload = std::make_shared<std::string>();
  const auto allocate = [payload](size_t size) {
    payload->resize(size);
    return std::span(*payload);
  };
  channel_.start_call(EventsRequest{file_, cursor_}, {timeout_, allocate},
                      [this, self = shared_from_this(), payload, cursor = cursor_,
                       on_done = std::move(on_done)](Result<EventsRequest::Reply> reply) {
                        if (!reply) return on_done(forward_error(reply));
                        // A concurrent read has returned these events.
                        if (cursor != cursor_) return fetch_result(on_done);
                        cursor_ = std::move(reply->cursor);
                        is_complete_ = reply->is_complete;
                        result_ = std::move(*payload);
                        position_ = 0;
                        on_done(reply->is_quiet);
                      });
}

void EventReader::read_result(uint64_t offset, uint64_t size, Completion<std::string_view> on_done) {
  if (offset == 0) {
    result_.reset();
    return fetch_result([this, size, on_done = std::move(on_done)](const Result<bool>& status) {
      on_done(
          status.map([&](bool /*is_quiet*/) { return std::string_view(result_.value()).substr(0, size); }));
    });
  }
  if (!result_)
    return on_done(make_error(ESTALE, "cannot continue at offset {} without a read at offset 0", offset));
  on_done(std::string_view(*result_).substr(std::min<uint64_t>(offset, result_->size()), size));
}

void EventReader::wait_until_readable(Completion<void> on_done) {
  if (is_readable()) return on_done({});
  if (failure_) return on_done(tl::unexpected(*std::exchange(failure_, std::nullopt)));
  waiting_callers_.push_back(std::move(on_done));
  poll_stream();
}

bool EventReader::poll_stream() {
  if (!is_readable() && !failure_ && !std::exchange(is_waiting_, true)) fetch_stream_result();
  return !is_waiting_;
}

void EventReader::fetch_stream_result() {
  fetch_result([this](const Result<bool>& is_quiet) {
    const int code = is_quiet ? 0 : is_quiet.error().code;
    if (is_quiet.value_or(false) || code == ETIMEDOUT || (code == ECONNRESET && !channel_.is_closed())) {
      result_.reset();
      return fetch_stream_result();
    }
    is_waiting_ = false;
    has_ended_ = code == ESRCH;
    const Status status = is_quiet || has_ended_ ? Status() : forward_error(is_quiet);
    if (!status) failure_ = status.error();
    for (const Completion<void>& on_done : std::exchange(waiting_callers_, {})) on_done(status);
  });
}

std::string_view EventReader::take_bytes(uint64_t size) {
  const std::string_view bytes = result_ ? std::string_view(*result_).substr(position_, size) : "";
  position_ += bytes.size();
  return bytes;
}

}  // namespace tgfs::client_protocol
