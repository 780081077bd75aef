#include "runtime/transport/tls_negotiation.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <new>

namespace tgfs {
namespace {

tl::unexpected<Error> make_key_error() {
  return make_error(EKEYREJECTED, "the peer has a different session key");
}

tl::unexpected<Error> make_version_error() {
  return make_error(EPROTONOSUPPORT, "version mismatch: the peer does not run tgfs {}", TGFS_VERSION);
}

tl::unexpected<Error> convert_tls_error(unsigned long code) {
  switch (ERR_GET_REASON(code)) {
    case SSL_R_BINDER_DOES_NOT_VERIFY:
    case SSL_R_SSLV3_ALERT_ILLEGAL_PARAMETER:  // The alert for a bad binder depends on OpenSSL's version.
    case SSL_R_TLSV1_ALERT_DECRYPT_ERROR:
    case SSL_R_CERTIFICATE_VERIFY_FAILED:
      return make_key_error();
    case SSL_R_NO_APPLICATION_PROTOCOL:
    case SSL_R_TLSV1_ALERT_NO_APPLICATION_PROTOCOL:
      return make_version_error();
    default:
      const char* reason = ERR_reason_error_string(code);
      return make_error(EPROTO, "TLS error: {}", reason != nullptr ? reason : "unknown");
  }
}

}  // namespace

TlsNegotiation::TlsNegotiation(const TlsContext& context, FileDescriptor socket, TlsSide side)
    : socket_(std::move(socket)), connection_(SSL_new(context.get_native()), SSL_free) {
  if (!connection_ || SSL_set_fd(connection_.get(), socket_.get()) != 1) throw std::bad_alloc();
  SSL_set_app_data(connection_.get(), secrets_.get());
  if (side == TlsSide::kServer) {
    SSL_set_accept_state(connection_.get());
    return;
  }
  SSL_set_connect_state(connection_.get());
  // The trust store is empty, so a server that presents a certificate instead of the PSK is rejected.
  SSL_set_verify(connection_.get(), SSL_VERIFY_PEER, nullptr);
}

Result<HandshakeState> TlsNegotiation::continue_handshake() {
  const int return_value = SSL_do_handshake(connection_.get());
  if (return_value != 1) return get_retry_condition(return_value);
  if (!has_valid_hello()) return make_key_error();
  const unsigned char* protocol = nullptr;
  unsigned protocol_size = 0;
  SSL_get0_alpn_selected(connection_.get(), &protocol, &protocol_size);
  if (protocol_size == 0) return make_version_error();
  return HandshakeState::kComplete;
}

// OpenSSL treats an external PSK as a resumed session.
bool TlsNegotiation::has_valid_hello() const { return SSL_session_reused(connection_.get()) == 1; }

// Read-ahead is off, so OpenSSL has consumed no byte beyond the handshake.
Result<TlsStream> TlsNegotiation::take_stream() {
  if (!secrets_->reading || !secrets_->writing)
    return make_error(EPROTO, "OpenSSL reported no traffic secrets");
  auto read_cipher = RecordCipher::create(*secrets_->reading);
  if (!read_cipher) return forward_error(read_cipher);
  auto write_cipher = RecordCipher::create(*secrets_->writing);
  if (!write_cipher) return forward_error(write_cipher);
  return TlsStream(std::move(socket_), std::move(*read_cipher), std::move(*write_cipher));
}

Result<HandshakeState> TlsNegotiation::get_retry_condition(int return_value) const {
  const int system_code = errno;
  const int category = SSL_get_error(connection_.get(), return_value);
  if (category == SSL_ERROR_WANT_READ) return HandshakeState::kNeedsRead;
  if (category == SSL_ERROR_WANT_WRITE) return HandshakeState::kNeedsWrite;
  const auto tls_code = ERR_get_error();
  ERR_clear_error();  // SSL_get_error needs an empty queue before the next call on any connection.
  if (category == SSL_ERROR_SSL) return convert_tls_error(tls_code);
  if (category == SSL_ERROR_SYSCALL && system_code != 0) {
    errno = system_code;
    return make_system_error("connection failed");
  }
  return make_error(ECONNRESET, "connection closed by the peer");
}

void warm_up_tls(const TlsContext& context) {
  auto sockets = create_socket_pair(SOCK_STREAM | SOCK_NONBLOCK);
  if (!sockets) return;
  TlsNegotiation client(context, std::move(sockets->first), TlsSide::kClient);
  TlsNegotiation server(context, std::move(sockets->second), TlsSide::kServer);
  for (TlsNegotiation* side : {&client, &server, &client, &server}) side->continue_handshake();
  server.take_stream();
}

}  // namespace tgfs
