// The tracing anchor, which protocol.h explains.
#pragma once

#include <string>

#include "base/common/error.h"

namespace tgfs::process {

// Serves the bound socket on standard input. Returns when no rank and no node server is left.
Status run_tracing_anchor(const std::string& daemon_path);

}  // namespace tgfs::process
