// The TLS configuration of a session: TLS 1.3 with the session key as external PSK, and X25519.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <string_view>
#include <vector>

#include "runtime/session/session_key.h"

namespace tgfs {

// Negotiated by ALPN. The wire format may change in any release, so only equal releases connect.
inline constexpr std::string_view kProtocolName = "tgfs/" TGFS_VERSION;

// A forked child may use its parent's context.
class TlsContext {
 public:
  static Result<std::unique_ptr<TlsContext>> create(const SessionKey& key,
                                                    std::string_view protocol_name = kProtocolName);
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;
  ~TlsContext();

  SSL_CTX* get_native() const { return context_; }
  const SessionKey& get_key() const { return key_; }
  // The protocol name after a length byte, as ALPN encodes it.
  const std::vector<unsigned char>& get_protocol_list() const { return protocol_list_; }

 private:
  TlsContext(const SessionKey& key, std::string_view protocol_name);
  bool configure_context();

  SessionKey key_;
  std::vector<unsigned char> protocol_list_;
  SSL_CTX* context_ = nullptr;
};

}  // namespace tgfs
