// The TLS configuration of a session: TLS 1.3 with the session key as external PSK, and X25519.
#pragma once

#include <openssl/types.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "runtime/session/session_key.h"

namespace tgfs {

// Negotiated by ALPN. The wire format may change in any release, so only equal releases connect.
inline constexpr std::string_view kProtocolName = "tgfs/" TGFS_VERSION;

// Precedes every other call of OpenSSL.
void initialize_openssl();

// Whether the client of `connection` offered the PSK of a grant (key_grant.h), and not the session key.
bool is_key_request(const SSL* connection);

// A forked child may use its parent's context.
class TlsContext {
 public:
  static Result<std::unique_ptr<TlsContext>> create(const SessionKey& key,
                                                    std::string_view protocol_name = kProtocolName);
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;
  ~TlsContext();

  // These two are for key_grant.h, and precede the first handshake. Any thread may call `lookup`.
  using GrantLookup = std::function<std::optional<SessionKey>(std::span<const unsigned char> identity)>;
  void set_grant_lookup(GrantLookup lookup) { grant_lookup_ = std::move(lookup); }
  void set_identity(std::span<const unsigned char> identity) {
    identity_.assign(identity.begin(), identity.end());
  }

  std::optional<SessionKey> find_grant(std::span<const unsigned char> identity) const {
    return grant_lookup_ ? grant_lookup_(identity) : std::nullopt;
  }
  const std::vector<unsigned char>& get_identity() const { return identity_; }
  SSL_CTX* get_native() const { return context_; }
  const SessionKey& get_key() const { return key_; }
  // The protocol name after a length byte, as ALPN encodes it.
  const std::vector<unsigned char>& get_protocol_list() const { return protocol_list_; }

 private:
  TlsContext(const SessionKey& key, std::string_view protocol_name);
  bool configure_context();

  SessionKey key_;
  std::vector<unsigned char> identity_{'t', 'g', 'f', 's'};  // The PSK identity that a client offers.
  GrantLookup grant_lookup_;
  std::vector<unsigned char> protocol_list_;
  SSL_CTX* context_ = nullptr;
};

}  // namespace tgfs
