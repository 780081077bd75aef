#include "runtime/transport/tls_error.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

namespace tgfs {
namespace {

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

tl::unexpected<Error> make_key_error() {
  return make_error(EKEYREJECTED, "the peer has a different session key");
}

tl::unexpected<Error> make_version_error() {
  return make_error(EPROTONOSUPPORT, "version mismatch: the peer does not run tgfs {}", TGFS_VERSION);
}

Result<TlsState> classify_tls_failure(const SSL* connection, int return_value) {
  const int system_code = errno;
  const int category = SSL_get_error(connection, return_value);
  if (category == SSL_ERROR_WANT_READ) return TlsState::kNeedsRead;
  if (category == SSL_ERROR_WANT_WRITE) return TlsState::kNeedsWrite;
  const auto tls_code = ERR_get_error();
  ERR_clear_error();  // SSL_get_error needs an empty queue before the next call on any connection.
  if (category == SSL_ERROR_SSL) return convert_tls_error(tls_code);
  if (category == SSL_ERROR_SYSCALL && system_code != 0) {
    errno = system_code;
    return make_system_error("connection failed");
  }
  return make_error(ECONNRESET, "connection closed by the peer");
}

}  // namespace tgfs
