// Keeps two node servers of one name from controlling the same processes.
#pragma once

#include "base/common/error.h"

namespace tgfs {

// Ends this user's earlier node servers with this `server_id` on this host, and waits for their exit. One
// that was paused would otherwise apply the writes in its socket buffers after later ones. This process then
// has the ID until it exits. Other users see only a digest of `server_id`, and cannot reserve it.
Status acquire_node_name(std::string_view server_id);

}  // namespace tgfs
