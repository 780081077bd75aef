// Starts the relays and node servers of a simulated cluster, each as its own process.
#pragma once

#include "tgfsd/settings.h"

namespace tgfs {

// Returns when all of them have ended.
Status run_simulation(const DaemonOptions& options, const DaemonSettings& settings, Startup& startup);

}  // namespace tgfs
