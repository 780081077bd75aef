#include "runtime/transport/tls_context.h"

#include <openssl/engine.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>
#include <mutex>

#include "runtime/transport/tls_scratch.h"

namespace tgfs {
namespace {

constexpr const char* kCipherSuiteName = "TLS_AES_128_GCM_SHA256";
constexpr std::array<unsigned char, 2> kCipherSuiteId = {0x13, 0x01};

const TlsContext& get_context(const SSL* connection) {
  return *static_cast<const TlsContext*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(connection)));
}

int create_psk_session(SSL* connection, const SessionKey& key, SSL_SESSION** result) {
  std::unique_ptr<SSL_SESSION, decltype(&SSL_SESSION_free)> session(SSL_SESSION_new(), SSL_SESSION_free);
  if (!session || SSL_SESSION_set1_master_key(session.get(), key.data(), key.size()) != 1 ||
      SSL_SESSION_set_cipher(session.get(), SSL_CIPHER_find(connection, kCipherSuiteId.data())) != 1 ||
      SSL_SESSION_set_protocol_version(session.get(), TLS1_3_VERSION) != 1) {
    return 0;
  }
  *result = session.release();
  return 1;
}

// The server's callback. Only a grant has an identity of its own: otherwise the PSK binder alone proves that
// the client has the key.
int find_psk_session(SSL* connection, const unsigned char* identity, size_t identity_size,
                     SSL_SESSION** result) {
  const TlsContext& context = get_context(connection);
  const std::optional<SessionKey> grant = context.find_grant({identity, identity_size});
  // Invariant: a grant never yields a link. The mark stays, whichever identity the client offers next.
  if (grant && SSL_set_app_data(connection, connection) != 1) return 0;
  return create_psk_session(connection, grant.value_or(context.get_key()), result);
}

// The client's callback.
int use_psk_session(SSL* connection, const EVP_MD* /*digest*/, const unsigned char** identity,
                    size_t* identity_size, SSL_SESSION** result) {
  const TlsContext& context = get_context(connection);
  *identity = context.get_identity().data();
  *identity_size = context.get_identity().size();
  return create_psk_session(connection, context.get_key(), result);
}

int select_protocol(SSL* connection, const unsigned char** selected, unsigned char* selected_size,
                    const unsigned char* offered, unsigned offered_size, void* /*argument*/) {
  const auto& expected = get_context(connection).get_protocol_list();
  if (!std::equal(expected.begin(), expected.end(), offered, offered + offered_size)) {
    return SSL_TLSEXT_ERR_ALERT_FATAL;
  }
  *selected_size = expected[0];
  *selected = &expected[1];
  return SSL_TLSEXT_ERR_OK;
}

// Selects OpenSSL's built-in AES-GCM, which libssl calls directly. The provider's has the same code, but gets
// the nonce and the tag of each record in lists of named parameters (journal/hot-path.md). OpenSSL 4 has only
// the provider's, which also remains after a failure.
void select_direct_cipher() {
#ifndef OPENSSL_NO_ENGINE
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wdeprecated-declarations"
  const std::unique_ptr<ENGINE, int (*)(ENGINE*)> engine(ENGINE_new(), ENGINE_free);
  const auto get_cipher = [](ENGINE* /*engine*/, const EVP_CIPHER** cipher, const int** ids, int /*id*/) {
    static constexpr int kCipherId = NID_aes_128_gcm;
    if (cipher != nullptr) *cipher = EVP_aes_128_gcm();
    if (cipher == nullptr) *ids = &kCipherId;
    return 1;
  };
  if (engine && ENGINE_set_ciphers(engine.get(), get_cipher) == 1) ENGINE_set_default_ciphers(engine.get());
#pragma GCC diagnostic pop
#endif
}

}  // namespace

// OpenSSL is linked statically, so the host's openssl.cnf may be for another version.
void initialize_openssl() {
  static std::once_flag flag;
  std::call_once(flag, [] {
    install_tls_allocator();
    OPENSSL_init_ssl(OPENSSL_INIT_NO_LOAD_CONFIG, nullptr);
    select_direct_cipher();
  });
}

bool is_key_request(const SSL* connection) { return SSL_get_app_data(connection) != nullptr; }

Result<std::unique_ptr<TlsContext>> TlsContext::create(const SessionKey& key,
                                                       std::string_view protocol_name) {
  std::unique_ptr<TlsContext> context(new TlsContext(key, protocol_name));
  if (!context->configure_context()) {
    return make_error(EPROTO, "cannot initialize TLS: {}", ERR_error_string(ERR_get_error(), nullptr));
  }
  return context;
}

TlsContext::TlsContext(const SessionKey& key, std::string_view protocol_name)
    : key_(key), protocol_list_(protocol_name.begin(), protocol_name.end()) {
  protocol_list_.insert(protocol_list_.begin(), static_cast<unsigned char>(protocol_name.size()));
}

TlsContext::~TlsContext() { SSL_CTX_free(context_); }

bool TlsContext::configure_context() {
  initialize_openssl();
  context_ = SSL_CTX_new(TLS_method());
  if (context_ == nullptr) return false;
  SSL_CTX_set_app_data(context_, this);
  SSL_CTX_set_psk_use_session_callback(context_, use_psk_session);
  SSL_CTX_set_psk_find_session_callback(context_, find_psk_session);
  SSL_CTX_set_alpn_select_cb(context_, select_protocol, nullptr);
  SSL_CTX_set_session_cache_mode(context_, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context_, 0);
  SSL_CTX_clear_options(context_, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_options(context_, SSL_OP_IGNORE_UNEXPECTED_EOF);  // A peer that exits is no protocol error.
  // Between records, a link returns its buffers to the shared ones of tls_scratch.h.
  SSL_CTX_set_mode(context_, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER |
                                 SSL_MODE_RELEASE_BUFFERS);
  return SSL_CTX_set_min_proto_version(context_, TLS1_3_VERSION) == 1 &&
         SSL_CTX_set_ciphersuites(context_, kCipherSuiteName) == 1 &&
         SSL_CTX_set1_groups_list(context_, "X25519") == 1 &&
         SSL_CTX_set_alpn_protos(context_, protocol_list_.data(), protocol_list_.size()) == 0;
}

}  // namespace tgfs
