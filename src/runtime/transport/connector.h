// Connects to a daemon and authenticates it, without waiting for TCP's timers after a lost packet.
#pragma once

#include <functional>
#include <memory>

#include "runtime/transport/handshake.h"
#include "runtime/transport/socket_address.h"

namespace tgfs {

// Keeps the first connection, which may only be slow, and the latest further one. Destruction cancels both.
class Connector {
 public:
  struct Config {
    EventLoop& loop;
    const TlsContext& tls_context;
    SocketAddress source;
    Duration timeout;
  };

  // `on_done` gets the first result of any connection. It runs from the event loop, and may destroy this
  // object. `socket` is from `start_connection` to `destination`.
  Connector(const Config& config, const SocketAddress& destination, FileDescriptor socket,
            std::function<void(Result<TlsStream>)> on_done);

  // Starts another connection if each one seems to have lost a packet. A host that has acknowledged the TLS
  // hello may have a busy daemon, so that counts only with `is_network_lossy`.
  // Returns whether it has started one.
  bool retry_if_stalled(bool is_network_lossy, TimePoint now);
  // Keeps only the connection of `get_descriptor`.
  void close_spare_connection();
  const SocketAddress& get_destination() const { return destination_; }
  // Returns the socket of a connection that the host has accepted, or else of the first one.
  int get_descriptor() const;
  // As in Environment.
  Duration get_host_silence() const;

 private:
  struct Attempt {
    std::unique_ptr<Handshake> handshake;
    TimePoint accept_time = kNever;  // When the connection was first seen to be established.
  };

  Attempt start_attempt(FileDescriptor socket);
  static bool is_stalled(Attempt& attempt, bool is_network_lossy, TimePoint now);

  Config config_;
  SocketAddress destination_;
  std::function<void(Result<TlsStream>)> on_done_;
  TimePoint start_time_ = Clock::now();
  TimePoint retry_time_;
  int speculative_retry_count_ = 0;  // Of those after an acknowledged TLS hello.
  Attempt first_;
  Attempt latest_;
};

}  // namespace tgfs
