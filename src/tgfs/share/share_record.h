// The record of one credential in the session's directory. It has no secret. The credential is valid while
// the record exists, and its gateway holds a lock on it.
#pragma once

#include <string>
#include <vector>

#include "base/common/credential_info.h"
#include "base/common/file_descriptor.h"

namespace tgfs::share {

// Returns EINVAL unless `name` can be that of a record.
Status check_share_name(const std::string& name);
std::string get_record_path(const std::string& directory, const std::string& name);

// Returns the locked file, or EEXIST if a credential has that name.
Result<FileDescriptor> create_record(const std::string& directory, const CredentialInfo& record);
// Returns the records that have a gateway, and removes the others.
std::vector<CredentialInfo> list_records(const std::string& directory);
// From its return on, the credential starts no call. It waits briefly for the gateway's exit.
Status remove_record(const std::string& directory, const std::string& name);

}  // namespace tgfs::share
