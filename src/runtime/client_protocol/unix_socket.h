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
// Returns whether the peer has this process's user, or is root.
bool is_trusted_peer(int descriptor);
// Returns a text that is equal in the processes of one boot and time namespace.
const std::string& get_clock_id();
uint64_t get_clock_digest();
// Equal in the processes that also have one PID namespace.
uint64_t get_pid_namespace_digest();
// Identifies the process session of `pid`, or with 0 of the caller, among those of all hosts. Returns 0 if
// there is no such process.
uint64_t make_client_id(pid_t pid);

}  // namespace tgfs::client_protocol
