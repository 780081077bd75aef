// Takes the front end's position in the directory of a session whose front ends are on other hosts.
//
// It holds the lock, and passes the socket's connections to a child, `tgfs forward`, which carries them
// through the launcher.
#pragma once

#include "tgfsd/front_end_daemon.h"

namespace tgfs {

// Without `supervision`, the forwarder has its own socket and mount.
Status run_forwarder(const DaemonOptions& options, Startup& startup,
                     const Supervision* supervision = nullptr);

}  // namespace tgfs
