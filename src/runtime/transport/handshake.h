// A TLS handshake on the event loop.
#pragma once

#include <functional>
#include <memory>

#include "runtime/transport/event_loop.h"
#include "runtime/transport/tls_negotiation.h"

namespace tgfs {

// Destruction cancels it. The callbacks run from the event loop, and may destroy it.
class Handshake {
 public:
  // `on_valid_hello` is optional, and runs when the handshake waits after TlsNegotiation::has_valid_hello.
  Handshake(EventLoop& loop, TlsNegotiation negotiation, Duration timeout,
            std::function<void(Result<TlsStream>)> on_done, std::function<void()> on_valid_hello = {});
  Handshake(const Handshake&) = delete;
  Handshake& operator=(const Handshake&) = delete;

  int get_descriptor() const { return negotiation_.get_descriptor(); }
  EndpointId get_server_id() const { return negotiation_.get_server_id(); }
  // As in StreamSocket. May run the callbacks.
  void insert_input(uint64_t offset, std::string_view data);

 private:
  void continue_handshake();
  void finish_handshake(const Status& status);

  TlsNegotiation negotiation_;
  std::function<void(Result<TlsStream>)> on_done_;
  std::function<void()> on_valid_hello_;
  std::unique_ptr<DescriptorWatch> watch_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace tgfs
