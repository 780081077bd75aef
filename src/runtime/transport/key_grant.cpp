#include "runtime/transport/key_grant.h"

#include <openssl/evp.h>
#include <poll.h>
#include <sys/stat.h>

#include <algorithm>
#include <functional>
#include <numeric>

#include "runtime/session/private_file.h"
#include "runtime/session/trusted_path.h"
#include "runtime/transport/tcp_socket.h"
#include "runtime/transport/tls_negotiation.h"

namespace tgfs {
namespace {

using KeyPointer = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;

// The front end closes the oldest handshakes when thousands of hosts connect at once.
constexpr int kRetryDelayMilliseconds = 200;

KeyPointer import_private_key(const SessionKey& key) {
  initialize_openssl();
  return {EVP_PKEY_new_raw_private_key(EVP_PKEY_X25519, nullptr, key.data(), key.size()), EVP_PKEY_free};
}

// TLS passes a PSK through HKDF, so the raw secret needs no further derivation.
Result<SessionKey> derive_shared_secret(const SessionKey& private_key, const PublicKey& peer_key) {
  const KeyPointer own = import_private_key(private_key);
  const KeyPointer peer(
      EVP_PKEY_new_raw_public_key(EVP_PKEY_X25519, nullptr, peer_key.data(), peer_key.size()), EVP_PKEY_free);
  const std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)> context(
      EVP_PKEY_CTX_new(own.get(), nullptr), EVP_PKEY_CTX_free);
  SessionKey secret{};
  size_t size = secret.size();
  if (!context || !peer || EVP_PKEY_derive_init(context.get()) != 1 ||
      EVP_PKEY_derive_set_peer(context.get(), peer.get()) != 1 ||
      EVP_PKEY_derive(context.get(), secret.data(), &size) != 1) {
    return make_error(EPROTO, "the X25519 key exchange failed");
  }
  return secret;
}

Status wait_for_socket(int socket, TlsState state, TimePoint deadline) {
  pollfd request{socket, static_cast<short>(state == TlsState::kNeedsWrite ? POLLOUT : POLLIN)};
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now()).count();
  if (timeout > 0 && poll(&request, 1, static_cast<int>(timeout)) != 0) return {};
  return make_error(ETIMEDOUT, "no answer before --timeout expired; a firewall may block the port");
}

Result<SessionKey> request_key(const TlsContext& context, const SocketAddress& address, TimePoint deadline) {
  auto socket = start_connection(address, SocketAddress());
  if (!socket) return forward_error(socket);
  TlsNegotiation negotiation(context, std::move(*socket), TlsSide::kClient);
  for (auto state = negotiation.continue_handshake(); state != TlsState::kComplete;
       state = negotiation.continue_handshake()) {
    if (!state) return forward_error(state);
    if (const Status ready = wait_for_socket(negotiation.get_descriptor(), *state, deadline); !ready)
      return forward_error(ready);
  }
  TlsStream stream = negotiation.take_stream();
  TlsStream::ReadBuffer buffer;
  while (true) {
    const auto record =
        wait_for_socket(stream.get_descriptor(), TlsState::kNeedsRead, deadline).and_then([&] {
          return stream.read(buffer);
        });
    if (!record || !record->empty()) return record.and_then(parse_key);
  }
}

}  // namespace

Result<KeyPair> generate_key_pair() {
  const Result<SessionKey> private_key = generate_key();
  if (!private_key) return forward_error(private_key);
  KeyPair pair{*private_key};
  const KeyPointer key = import_private_key(pair.private_key);
  size_t size = pair.public_key.size();
  if (!key || EVP_PKEY_get_raw_public_key(key.get(), pair.public_key.data(), &size) != 1)
    return make_error(EPROTO, "cannot generate an X25519 key");
  return pair;
}

Result<SessionKey> apply_key_mask(const SessionKey& key, const KeyPair& own_pair, const PublicKey& peer_key) {
  const Result<SessionKey> secret = derive_shared_secret(own_pair.private_key, peer_key);
  if (!secret) return secret;
  SessionKey result{};
  if (EVP_Digest(secret->data(), secret->size(), result.data(), nullptr, EVP_sha256(), nullptr) != 1)
    return make_error(EPROTO, "cannot compute a SHA-256 digest");
  std::ranges::transform(result, key, result.begin(), std::bit_xor());
  return result;
}

// The file has the private key, then the public keys in ascending order.
Status save_key_grants(const std::string& path, const KeyPair& launcher, std::vector<PublicKey> hosts) {
  std::ranges::sort(hosts);
  std::string content(launcher.private_key.begin(), launcher.private_key.end());
  for (const PublicKey& key : hosts) content.append(key.begin(), key.end());
  return write_private_file(path, content, IfExists::kReplace);
}

std::optional<SessionKey> find_key_grant(const std::string& path, std::span<const unsigned char> identity) {
  PublicKey host{};
  if (identity.size() != host.size()) return std::nullopt;
  std::ranges::copy(identity, host.begin());
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  struct stat status {};
  if (!file || fstat(file.get(), &status) != 0 || !check_private_status(status, S_IRWXG | S_IRWXO, path))
    return std::nullopt;
  const auto read_key = [&](off_t index) -> std::optional<SessionKey> {
    SessionKey key{};
    if (pread(file.get(), key.data(), key.size(), index * std::ssize(key)) != std::ssize(key))
      return std::nullopt;
    return key;
  };
  off_t begin = 1;
  for (off_t end = status.st_size / std::ssize(host); begin < end;) {
    const off_t middle = std::midpoint(begin, end);
    if (read_key(middle) < host) {
      begin = middle + 1;
    } else {
      end = middle;
    }
  }
  const std::optional<SessionKey> private_key = read_key(0);
  if (!private_key || read_key(begin) != host) return std::nullopt;
  const Result<SessionKey> secret = derive_shared_secret(*private_key, host);
  return secret ? std::optional(*secret) : std::nullopt;
}

Result<SessionKey> fetch_session_key(const std::string& address, const KeyPair& host,
                                     const PublicKey& launcher, TimePoint deadline) {
  const auto front_end = SocketAddress::parse(address);
  if (!front_end) return forward_error(front_end);
  const auto context =
      derive_shared_secret(host.private_key, launcher).and_then([](const SessionKey& secret) {
        return TlsContext::create(secret);
      });
  if (!context) return forward_error(context);
  (*context)->set_identity(host.public_key);
  while (true) {
    Result<SessionKey> key = request_key(**context, *front_end, deadline);
    if (key) return key;
    const Error& error = key.error();
    if ((error.code != ECONNRESET && error.code != EPIPE) || Clock::now() >= deadline)
      return make_error(error.code, "cannot join the front end at {}: {}", address, error.message);
    poll(nullptr, 0, kRetryDelayMilliseconds);
  }
}

}  // namespace tgfs
