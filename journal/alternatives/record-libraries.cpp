// A tree of 32 x 32 processes that exchanges a request and a reply through one library's records.
// g++ -O2 -std=c++20 record-libraries.cpp -l:libssl.a -l:libcrypto.a -lgnutls -l:libsodium.a -lmbedtls -lmbedx509 -ltfpsacrypto
// Usage: a.out plain|openssl|gnutls|mbedtls|sodium. Prints the CPU time for each leaf, with its share of a relay.
#include <gnutls/gnutls.h>
#include <mbedtls/ssl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <sodium.h>
#include <sys/wait.h>
#include <unistd.h>

#include <functional>
#include <string>
#include <vector>

constexpr int kFanOut = 32, kRoundCount = 100, kRequestBytes = 128, kReplyBytes = 400;
static unsigned char key[32] = {1}, buffer[1024], sealed[1024];
static std::string library;
static SSL_CTX* context = SSL_CTX_new(TLS_method());

struct Link {
  std::function<void(int size)> send, receive;
};

static void require(bool condition) {
  if (!condition) _exit(1);
}

static Link connect_openssl(int fd, bool is_server) {
  SSL* ssl = SSL_new(context);
  SSL_set_ciphersuites(ssl, "TLS_AES_128_GCM_SHA256");
  SSL_set_psk_server_callback(ssl, [](SSL*, const char*, unsigned char* psk, unsigned) { return memcpy(psk, key, 32), 32U; });
  SSL_set_psk_client_callback(ssl, [](SSL*, const char*, char* name, unsigned, unsigned char* psk, unsigned) {
    return strcpy(name, "a"), memcpy(psk, key, 32), 32U;
  });
  SSL_set_num_tickets(ssl, 0);
  SSL_set_fd(ssl, fd);
  require((is_server ? SSL_accept(ssl) : SSL_connect(ssl)) == 1);
  SSL_set_read_ahead(ssl, 1);
  return {[=](int size) { SSL_write(ssl, buffer, size); }, [=](int size) { require(SSL_read(ssl, buffer, size) == size); }};
}

static Link connect_gnutls(int fd, bool is_server) {
  gnutls_session_t session;
  gnutls_init(&session, (is_server ? GNUTLS_SERVER : GNUTLS_CLIENT) | GNUTLS_NO_TICKETS);
  gnutls_priority_set_direct(session, "NORMAL:-VERS-ALL:+VERS-TLS1.3:-CIPHER-ALL:+AES-128-GCM:+ECDHE-PSK", nullptr);
  if (gnutls_psk_server_credentials_t credentials; is_server) {
    gnutls_psk_allocate_server_credentials(&credentials);
    gnutls_psk_set_server_credentials_function(credentials, [](gnutls_session_t, const char*, gnutls_datum_t* psk) {
      return *psk = {static_cast<unsigned char*>(memcpy(malloc(32), key, 32)), 32}, 0;
    });
    gnutls_credentials_set(session, GNUTLS_CRD_PSK, credentials);
  } else {
    gnutls_psk_client_credentials_t client_credentials;
    gnutls_psk_allocate_client_credentials(&client_credentials);
    const gnutls_datum_t psk{key, 32};
    gnutls_psk_set_client_credentials(client_credentials, "a", &psk, GNUTLS_PSK_KEY_RAW);
    gnutls_credentials_set(session, GNUTLS_CRD_PSK, client_credentials);
  }
  gnutls_transport_set_int(session, fd);
  require(gnutls_handshake(session) == 0);
  return {[=](int size) { gnutls_record_send(session, buffer, size); },
          [=](int size) { require(gnutls_record_recv(session, buffer, size) == size); }};
}

static Link connect_mbedtls(int fd, bool is_server) {
  static const int suites[] = {MBEDTLS_TLS1_3_AES_128_GCM_SHA256, 0};
  psa_crypto_init();
  auto* config = new mbedtls_ssl_config;
  auto* ssl = new mbedtls_ssl_context;
  mbedtls_ssl_config_init(config);
  mbedtls_ssl_config_defaults(config, is_server, MBEDTLS_SSL_TRANSPORT_STREAM, MBEDTLS_SSL_PRESET_DEFAULT);
  mbedtls_ssl_conf_min_tls_version(config, MBEDTLS_SSL_VERSION_TLS1_3);
  mbedtls_ssl_conf_ciphersuites(config, suites);
  mbedtls_ssl_conf_tls13_key_exchange_modes(config, MBEDTLS_SSL_TLS1_3_KEY_EXCHANGE_MODE_PSK_EPHEMERAL);
  mbedtls_ssl_conf_psk(config, key, 32, key, 1);
  mbedtls_ssl_init(ssl);
  mbedtls_ssl_setup(ssl, config);
  mbedtls_ssl_set_bio(
      ssl, reinterpret_cast<void*>(long{fd}),
      [](void* fd, const unsigned char* data, size_t size) -> int { return send(long(fd), data, size, 0); },
      [](void* fd, unsigned char* data, size_t size) -> int { return recv(long(fd), data, size, 0); }, nullptr);
  require(mbedtls_ssl_handshake(ssl) == 0);
  return {[=](int size) { mbedtls_ssl_write(ssl, buffer, size); },
          [=](int size) { require(mbedtls_ssl_read(ssl, buffer, size) == size); }};
}

static Link connect_sodium(int fd) {
  auto* states = new crypto_secretstream_xchacha20poly1305_state[2];
  crypto_secretstream_xchacha20poly1305_init_push(states, sealed, key);
  send(fd, sealed, 24, 0);
  recv(fd, sealed, 24, MSG_WAITALL);
  crypto_secretstream_xchacha20poly1305_init_pull(states + 1, sealed, key);
  return {[=](int size) {
            crypto_secretstream_xchacha20poly1305_push(states, sealed, nullptr, buffer, size, nullptr, 0, 0);
            send(fd, sealed, size + 17, 0);
          },
          [=](int size) {
            require(recv(fd, sealed, size + 17, MSG_WAITALL) > 0);
            require(!crypto_secretstream_xchacha20poly1305_pull(states + 1, buffer, nullptr, nullptr, sealed, size + 17, nullptr, 0));
          }};
}

static Link connect_link(int fd, bool is_server) {
  const int enabled = 1;
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
  if (library == "openssl") return connect_openssl(fd, is_server);
  if (library == "gnutls") return connect_gnutls(fd, is_server);
  if (library == "mbedtls") return connect_mbedtls(fd, is_server);
  if (library == "sodium") return connect_sodium(fd);
  return {[=](int size) { send(fd, buffer, size, 0); }, [=](int size) { require(recv(fd, buffer, size, MSG_WAITALL) > 0); }};
}

static long get_cpu_nanoseconds() {
  timespec time;
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

// The last reply carries the CPU time of the subtree.
static long run_subtree(int depth, sockaddr_in parent_address) {
  std::vector<Link> children;
  if (depth < 2) {
    const int listener = socket(AF_INET, SOCK_STREAM, 0);
    sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    require(!bind(listener, (sockaddr*)&address, size) && !listen(listener, 64) && !getsockname(listener, (sockaddr*)&address, &size));
    for (int index = 0; index < kFanOut; ++index) {
      if (fork() == 0) run_subtree(depth + 1, address), _exit(0);
    }
    for (int index = 0; index < kFanOut; ++index) children.push_back(connect_link(accept(listener, nullptr, nullptr), false));
  }
  Link parent{[](int) {}, [](int) {}};
  if (const int fd = socket(AF_INET, SOCK_STREAM, 0); depth > 0 && !connect(fd, (sockaddr*)&parent_address, sizeof parent_address))
    parent = connect_link(fd, true);
  long start = 0, total = 0;
  for (int round = -3; round <= kRoundCount; ++round) {
    if (round == 1) start = get_cpu_nanoseconds();
    parent.receive(kRequestBytes);
    total = 0;
    for (Link& child : children) child.send(kRequestBytes);
    for (Link& child : children) child.receive(kReplyBytes), total += *(long*)buffer;
    if (round == kRoundCount) *(long*)buffer = total += get_cpu_nanoseconds() - start;
    parent.send(kReplyBytes);
  }
  while (wait(nullptr) > 0) {
  }
  return total;
}

int main(int, char** arguments) {
  library = arguments[1];
  require(sodium_init() >= 0);
  printf("%s %.1f us\n", arguments[1], run_subtree(0, {}) / 1e3 / kRoundCount / kFanOut / kFanOut);
}
