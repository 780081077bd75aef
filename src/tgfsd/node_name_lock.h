// Keeps two node servers of one name from controlling the same processes.
#pragma once

#include "base/common/file_descriptor.h"

namespace tgfs {

// Ends this user's earlier node server with this `server_id` (front end and name) on this host, and waits for
// its exit. If it was paused, it would otherwise apply the writes in its socket buffers after later ones. The
// result identifies this process to the next server while it stays open. It is empty if the name stays in
// use, such as by another user, which must not prevent a start.
FileDescriptor acquire_node_name(std::string_view server_id);

}  // namespace tgfs
