#include "runtime/transport/handshake.h"

#include <utility>

namespace tgfs {

Handshake::Handshake(EventLoop& loop, TlsNegotiation negotiation, Duration timeout,
                     std::function<void(Result<TlsStream>)> on_done, std::function<void()> on_valid_hello)
    : negotiation_(std::move(negotiation)),
      on_done_(std::move(on_done)),
      on_valid_hello_(std::move(on_valid_hello)) {
  watch_ = loop.watch_descriptor(negotiation_.get_descriptor(), [this](bool, bool) { continue_handshake(); });
  watch_->set_interest(true, true);
  timer_ = loop.create_timer([this, seconds = std::chrono::duration<double>(timeout).count()] {
    finish_handshake(make_error(ETIMEDOUT, "no TLS handshake within {} s", seconds));
  });
  timer_->set_expiry(std::chrono::steady_clock::now() + timeout);
}

void Handshake::insert_input(uint64_t offset, std::string_view data) {
  negotiation_.get_socket().insert_input(offset, data);
  continue_handshake();
}

void Handshake::continue_handshake() {
  const auto state = negotiation_.continue_handshake();
  if (!state) return finish_handshake(forward_error(state));
  if (*state == TlsState::kComplete) return finish_handshake({});
  watch_->set_interest(*state == TlsState::kNeedsRead, *state == TlsState::kNeedsWrite);
  if (on_valid_hello_ && negotiation_.has_valid_hello()) std::exchange(on_valid_hello_, nullptr)();
}

void Handshake::finish_handshake(const Status& status) {
  watch_.reset();
  timer_.reset();
  std::exchange(on_done_, nullptr)(status.map([this] { return negotiation_.take_stream(); }));
}

}  // namespace tgfs
