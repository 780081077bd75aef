#include "runtime/transport/acceptor.h"

#include <sys/socket.h>

#include <list>
#include <map>
#include <thread>

#include "base/common/event_log.h"
#include "runtime/transport/handshake.h"

namespace tgfs {
namespace {

// Bounds the handshake work between two polls of the established links.
constexpr int kMaxAcceptsPerEvent = 4;
constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(50);

using AcceptCallback = std::function<void(TlsStream)>;

struct Listener {
  const TlsContext& tls_context;
  int socket;
  HandshakeConfig config;
};

class LoopAcceptor final : public Acceptor {
 public:
  LoopAcceptor(EventLoop& loop, const Listener& listener, AcceptCallback on_accept)
      : loop_(loop),
        listener_(listener),
        on_accept_(std::move(on_accept)),
        watch_(loop.watch_descriptor(listener.socket, [this](bool, bool) { accept_connections(); })),
        retry_timer_(loop.create_timer([this] { watch_->set_interest(true, false); })) {}

  void handle_datagram(const Datagram& datagram) override {
    for (auto& [number, handshake] : verified_) {
      if (handshake.get_server_id() == datagram.receiver)
        return handshake.insert_input(datagram.data_offset, datagram.data);
    }
  }

 private:
  using Stage = std::map<uint64_t, Handshake>;  // By order of arrival.

  void accept_connections() {
    for (int count = 0; count < kMaxAcceptsPerEvent; ++count) {
      FileDescriptor socket(accept4(listener_.socket, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket) {
        if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) pause_accepting();
        return;
      }
      start_handshake(TlsNegotiation(listener_.tls_context, std::move(socket), TlsSide::kServer));
    }
  }

  // The listener stays readable, so retrying at once would spin.
  void pause_accepting() {
    anonymous_.clear();
    watch_->set_interest(false, false);
    retry_timer_->set_expiry(std::chrono::steady_clock::now() + kAcceptRetryDelay);
  }

  void start_handshake(TlsNegotiation negotiation) {
    const uint64_t number = ++connection_count_;
    anonymous_.try_emplace(
        number, loop_, std::move(negotiation), listener_.config.timeout,
        [this, number](Result<TlsStream> result) { finish_handshake(number, std::move(result)); },
        [this, number] { mark_verified(number); });
    if (anonymous_.size() > listener_.config.max_anonymous_count) anonymous_.erase(anonymous_.begin());
  }

  void mark_verified(uint64_t number) {
    verified_.insert(anonymous_.extract(number));
    if (verified_.size() > listener_.config.max_verified_count) verified_.erase(verified_.begin());
  }

  void finish_handshake(uint64_t number, Result<TlsStream> stream) {
    anonymous_.erase(number);
    const bool is_verified = verified_.erase(number) != 0;
    if (stream) return on_accept_(std::move(*stream));
    // A Connector closes the slower of its two connections.
    if (is_verified && stream.error().code == ECONNRESET) return;
    if (stream.error().code != ECANCELED) log_event("refused a connection: {}", stream.error().message);
  }

  EventLoop& loop_;
  Listener listener_;
  AcceptCallback on_accept_;
  std::unique_ptr<DescriptorWatch> watch_;
  std::unique_ptr<Timer> retry_timer_;
  uint64_t connection_count_ = 0;
  Stage anonymous_;
  Stage verified_;
};

// A LoopAcceptor on its own event loop and thread.
class AcceptThread {
 public:
  AcceptThread(const Listener& listener, AcceptCallback on_accept)
      : acceptor_(*loop_, listener, std::move(on_accept)) {}
  ~AcceptThread() {
    loop_->post_task([this] { loop_->stop(); });
  }

 private:
  std::unique_ptr<EventLoop> loop_ = create_event_loop();
  LoopAcceptor acceptor_;
  std::jthread thread_{[this] { loop_->run(); }};
};

class ThreadedAcceptor final : public Acceptor {
 public:
  ThreadedAcceptor(EventLoop& loop, const Listener& listener, AcceptCallback on_accept)
      : on_accept_(std::make_shared<AcceptCallback>(std::move(on_accept))) {
    const auto post_stream = [&loop, weak_callback = std::weak_ptr(on_accept_)](TlsStream stream) {
      loop.post_task([weak_callback, shared_stream = std::make_shared<TlsStream>(std::move(stream))] {
        if (const auto callback = weak_callback.lock()) (*callback)(std::move(*shared_stream));
      });
    };
    while (threads_.size() < listener.config.accept_thread_count)
      threads_.emplace_back(listener, post_stream);
  }

 private:
  std::shared_ptr<AcceptCallback> on_accept_;  // A posted task may outlive the acceptor.
  std::list<AcceptThread> threads_;
};

}  // namespace

std::unique_ptr<Acceptor> create_acceptor(EventLoop& loop, const TlsContext& tls_context,
                                          int listening_socket, HandshakeConfig config,
                                          AcceptCallback on_accept) {
  for (size_t* limit : {&config.max_anonymous_count, &config.max_verified_count}) {
    *limit = std::min<size_t>(*limit, getdtablesize() / 4) / std::max<size_t>(config.accept_thread_count, 1);
  }
  const Listener listener{tls_context, listening_socket, config};
  if (config.accept_thread_count == 0)
    return std::make_unique<LoopAcceptor>(loop, listener, std::move(on_accept));
  return std::make_unique<ThreadedAcceptor>(loop, listener, std::move(on_accept));
}

}  // namespace tgfs
