// All credentials of a session: those with a record in this directory, and those in the front end's registry.
#pragma once

#include <string>
#include <vector>

#include "base/common/credential_info.h"
#include "runtime/session/session_directory.h"

namespace tgfs::share {

struct CredentialList {
  std::vector<CredentialInfo> credentials;  // By name.
  Status registry_status;                   // After an error, those of other hosts are missing.
};

// See CredentialInfo::location.
std::string get_record_location(const SessionDirectory& session);

// Returns EKEYREJECTED if another host has revoked it.
Status register_credential(const SessionDirectory& session, const CredentialInfo& credential);
CredentialList list_credentials(const SessionDirectory& session);
// After a success, the credential starts no call.
Status revoke_credential(const SessionDirectory& session, const CredentialInfo& credential);

}  // namespace tgfs::share
