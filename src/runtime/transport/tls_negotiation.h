// OpenSSL's TLS handshake over a non-blocking socket.
#pragma once

#include <cstdint>
#include <memory>

#include "runtime/transport/tls_context.h"
#include "runtime/transport/tls_error.h"
#include "runtime/transport/tls_stream.h"

namespace tgfs {

enum class TlsSide : uint8_t { kClient, kServer };

// The process must ignore SIGPIPE.
class TlsNegotiation {
 public:
  // `context` outlives the negotiation.
  TlsNegotiation(const TlsContext& context, FileDescriptor socket, TlsSide side);

  int get_descriptor() const { return socket_->get_descriptor(); }
  StreamSocket& get_socket() const { return *socket_; }
  EndpointId get_server_id() const { return get_endpoint_id(connection_.get(), /*is_server=*/true); }

  // Fails with EKEYREJECTED if the peer has another key, and EPROTONOSUPPORT if it has another protocol name.
  // A server answers a key request (key_grant.h), and then fails with ECANCELED.
  Result<TlsState> continue_handshake();
  // Whether the peer's first message was made with the session key. It could still be a replay.
  bool has_valid_hello() const;
  // The last call, after kComplete.
  TlsStream take_stream();

 private:
  const TlsContext* context_;
  std::unique_ptr<StreamSocket> socket_;
  SslPointer connection_;
};

// Runs a handshake within this process. OpenSSL builds its algorithm tables during the first one, so
// processes that are forked afterwards need not.
void warm_up_tls(const TlsContext& context);

}  // namespace tgfs
