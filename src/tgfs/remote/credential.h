// The file that `tgfs share` gives to a guest.
#pragma once

#include <string>

#include "runtime/session/session_key.h"

namespace tgfs::remote {

// The ALPN name of a guest's link. It differs from that of the daemons' links.
inline constexpr std::string_view kGuestProtocolName = "tgfs-share/" TGFS_VERSION;

// The gateway decides what the secret allows. The other fields only inform the guest.
struct Credential {
  std::string address;  // HOST:PORT of the gateway.
  SessionKey secret{};  // The TLS PSK of this credential alone.
  std::string job;
  std::string expiry;
};

std::string format_credential(const Credential& credential);
// Returns EACCES if every user of the host may read the file.
Result<Credential> load_credential(const std::string& path);

}  // namespace tgfs::remote
