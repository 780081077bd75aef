// The front end as a process: its saved state, its client socket and its mount.
#pragma once

#include "tgfsd/settings.h"

namespace tgfs {

// After a signal the saved state remains, so the next front end takes the session's daemons back.
Status run_front_end(const DaemonOptions& options, const DaemonSettings& settings, Startup& startup);

}  // namespace tgfs
