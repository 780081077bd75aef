#include "runtime/transport/tls_negotiation.h"

#include <openssl/ssl.h>
#include <sys/socket.h>

#include <new>

namespace tgfs {

TlsNegotiation::TlsNegotiation(const TlsContext& context, FileDescriptor socket, TlsSide side)
    : context_(&context),
      socket_(std::make_unique<StreamSocket>(std::move(socket))),
      connection_(SSL_new(context.get_native()), SSL_free) {
  if (!connection_) throw std::bad_alloc();
  socket_->attach_to(connection_.get());
  if (side == TlsSide::kServer) {
    SSL_set_accept_state(connection_.get());
    return;
  }
  SSL_set_connect_state(connection_.get());
  // The trust store is empty, so a server that presents a certificate instead of the PSK is rejected.
  SSL_set_verify(connection_.get(), SSL_VERIFY_PEER, nullptr);
}

Result<TlsState> TlsNegotiation::continue_handshake() {
  const int return_value = SSL_do_handshake(connection_.get());
  if (return_value != 1) return classify_tls_failure(connection_.get(), return_value);
  if (!has_valid_hello()) return make_key_error();
  const unsigned char* protocol = nullptr;
  unsigned protocol_size = 0;
  SSL_get0_alpn_selected(connection_.get(), &protocol, &protocol_size);
  if (protocol_size == 0) return make_version_error();
  if (!is_key_request(connection_.get())) return TlsState::kComplete;
  // The socket's buffer is empty, so it takes the record.
  const std::string key = format_key(context_->get_key());
  const int size = SSL_write(connection_.get(), key.data(), static_cast<int>(key.size()));
  if (size <= 0) std::ignore = classify_tls_failure(connection_.get(), size);  // The host asks again.
  return make_error(ECANCELED, "the connection only fetched the session key");
}

// OpenSSL treats an external PSK as a resumed session.
bool TlsNegotiation::has_valid_hello() const { return SSL_session_reused(connection_.get()) == 1; }

// Read-ahead is off, so OpenSSL has consumed no byte beyond the handshake.
TlsStream TlsNegotiation::take_stream() { return {std::move(socket_), std::move(connection_)}; }

void warm_up_tls(const TlsContext& context) {
  auto sockets = create_socket_pair(SOCK_STREAM | SOCK_NONBLOCK);
  if (!sockets) return;
  TlsNegotiation client(context, std::move(sockets->first), TlsSide::kClient);
  TlsNegotiation server(context, std::move(sockets->second), TlsSide::kServer);
  for (TlsNegotiation* side : {&client, &server, &client, &server}) side->continue_handshake();
}

}  // namespace tgfs
