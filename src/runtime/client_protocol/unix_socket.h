// Unix stream sockets at paths of any length. The descriptors are non-blocking.
#pragma once

#include <sys/socket.h>

#include <string>

#include "base/common/file_descriptor.h"

namespace tgfs::client_protocol {

// Replaces an existing file at `path`.
Result<FileDescriptor> listen_on_socket(const std::string& path);
Result<FileDescriptor> connect_to_socket(const std::string& path);

Result<ucred> get_peer_credentials(int descriptor);
// Returns a text that is equal in the processes of one boot and time namespace.
const std::string& get_clock_id();

}  // namespace tgfs::client_protocol
