// The process that carries a remote client's streams to a gateway, and replaces the link when it fails.
#pragma once

#include <string>
#include <vector>

#include "tgfs/remote/dialer.h"

namespace tgfs::remote {

// Serves the client at `control_socket` (tunnel_control.h) until that ends. `session` is as for
// `list_endpoints`.
void run_tunnel(const std::string& session, int control_socket);
void run_tunnel(const std::vector<Endpoint>& endpoints, int control_socket);

}  // namespace tgfs::remote
