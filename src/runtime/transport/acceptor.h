// Accepts connections and authenticates them, with bounded resources for peers that lack the key.
#pragma once

#include <functional>
#include <memory>

#include "runtime/transport/event_loop.h"
#include "runtime/transport/stream_repair.h"
#include "runtime/transport/tls_negotiation.h"

namespace tgfs {

struct HandshakeConfig {
  // Covers connecting too. Thousands of daemons may be queued at one listener.
  Duration timeout = std::chrono::seconds(60);
  // The limits on accepted connections in their handshake, before and after a valid hello. Each is reduced to
  // a quarter of the descriptor limit. Beyond a limit, the oldest connection of that stage is closed.
  size_t max_anonymous_count = 256;
  size_t max_verified_count = 4096;
  // The number of threads that accept. With 0, the caller's event loop does.
  size_t accept_thread_count = 0;
};

// Destruction stops accepting, and closes the connections that are in their handshake.
class Acceptor {
 public:
  virtual ~Acceptor() = default;

  // Gives the data of `datagram` to the handshake that it names, whose last message may have been lost. May
  // call `on_accept`. Does nothing with accept threads.
  virtual void handle_datagram(const Datagram& /*datagram*/) {}
};

// Calls `on_accept` on the thread of `loop` with each authenticated connection. The references and
// `listening_socket` outlive the acceptor.
std::unique_ptr<Acceptor> create_acceptor(EventLoop& loop, const TlsContext& tls_context,
                                          int listening_socket, HandshakeConfig config,
                                          std::function<void(TlsStream)> on_accept);

}  // namespace tgfs
