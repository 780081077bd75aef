// The SOCK_SEQPACKET socket between a client and its `tgfs tunnel` process, which has it as standard input.
// The client sends one end of each new stream. The tunnel sends a TunnelState, and exits at the socket's end.
#pragma once

#include <optional>

#include "base/common/file_descriptor.h"

namespace tgfs {

// The first one follows the first link or its failure. A second one is the cause of the session's end.
using TunnelState = std::optional<Error>;

// Blocks until the tunnel has its first link, or has ended.
Status read_tunnel_state(int control_socket);

Status send_stream(int control_socket, const FileDescriptor& stream);
// Does not block. Returns ECONNRESET at the end, and no descriptor if there is none to take.
Result<FileDescriptor> receive_stream(int control_socket);

}  // namespace tgfs
