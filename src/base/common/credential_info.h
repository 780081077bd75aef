// What the session knows about a credential of `tgfs share`. It has no secret.
#pragma once

#include <cstdint>
#include <string>

#include "base/common/codec.h"

namespace tgfs {

struct CredentialInfo {
  uint64_t id = 0;  // Random. A name can be used again.
  std::string name;
  std::string job;
  int64_t expiry_seconds = 0;  // Since 1970.
  std::string permissions;
  std::string exports;
  std::string address;
  std::string location;  // HOST:DIRECTORY of its gateway's record.
  TGFS_FIELDS(id, name, job, expiry_seconds, permissions, exports, address, location)
};

}  // namespace tgfs
