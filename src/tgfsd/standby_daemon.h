// A standby as a process. It runs below a supervisor in place of a front end, and forwards the clients of its
// host to the primary.
#pragma once

#include "runtime/session/session_directory.h"
#include "tgfsd/front_end_daemon.h"

namespace tgfs {

// Prepares `session` and `options` for a supervisor that starts with `--standby-of`.
Status prepare_standby(const SessionDirectory& session, DaemonOptions& options);

// After a takeover, the journal has the roster and the epoch of the next front end.
Status run_standby(const DaemonOptions& options, Startup& startup, const Supervision& supervision);

}  // namespace tgfs
