// Notices at the tunnel that a client has exited while a forked child keeps its socket. The front end does
// the same for the clients of its host.
#pragma once

#include "tgfs/remote/stream_set.h"

namespace tgfs::remote {

// The filter changes no byte. `socket` is the tunnel's end of the client's stream.
std::unique_ptr<StreamFilter> create_client_monitor(const FileDescriptor& socket);

}  // namespace tgfs::remote
