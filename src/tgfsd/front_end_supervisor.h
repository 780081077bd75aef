// The parent of a session's front ends. It replaces one that crashes or hangs, and keeps what clients need
// meanwhile: the listening socket, the journal and the mount.
#pragma once

#include "tgfsd/options.h"
#include "tgfsd/process_setup.h"

namespace tgfs {

// Returns when a front end has exited by itself, or cannot be started. The process must be single-threaded.
Status supervise_front_ends(DaemonOptions options, Startup& startup);

}  // namespace tgfs
