// Debug files from the servers in DEBUGINFOD_URLS, through the host's libdebuginfod and its cache.
#pragma once

#include <string>

#include "base/common/error.h"
#include "provider/entry/file_query.h"

namespace tgfs::symbols {

// Returns the path of the debug file with `build_id`. Returns EINPROGRESS at `deadline`, or if the server has
// stalled; the download then continues, and a later call joins it. Thread-safe.
Result<std::string> download_debug_file(const std::string& build_id, TimePoint deadline,
                                        QueryProgress& progress);

}  // namespace tgfs::symbols
