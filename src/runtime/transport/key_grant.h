// Gives the session key to hosts whose launcher does not encrypt its streams, as srun does not.
//
// The launcher and each host exchange only X25519 public keys. The launcher saves its private key and the
// hosts' public keys as the session's grants. A host then connects to the front end with its public key as
// the PSK identity and their shared secret as the PSK, and receives the session key and nothing else.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/common/time.h"
#include "runtime/session/session_key.h"

namespace tgfs {

using PublicKey = SessionKey;

struct KeyPair {
  SessionKey private_key{};
  PublicKey public_key{};
};

Result<KeyPair> generate_key_pair();

// Encrypts `key` for the owner of `peer_key`, who decrypts it with the same call. Each pair of key pairs must
// serve only one message.
Result<SessionKey> apply_key_mask(const SessionKey& key, const KeyPair& own_pair, const PublicKey& peer_key);

// The grants hold until the file is removed.
Status save_key_grants(const std::string& path, const KeyPair& launcher, std::vector<PublicKey> hosts);
// Returns the PSK of `identity`, if it has a grant.
std::optional<SessionKey> find_key_grant(const std::string& path, std::span<const unsigned char> identity);

// Blocks until the front end at `address` has sent the session key, or until `deadline`.
Result<SessionKey> fetch_session_key(const std::string& address, const KeyPair& host,
                                     const PublicKey& launcher, TimePoint deadline);

}  // namespace tgfs
