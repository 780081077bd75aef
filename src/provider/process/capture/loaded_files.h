// The content of `maps`.
#pragma once

#include "provider/entry/file_query.h"
#include "provider/process/capture/target.h"

namespace tgfs::process {

// Returns the sorted lines `PATH BUILD_ID` of the executable and the libraries.
Result<std::string> read_loaded_files(const Process& process, ModuleCache& modules, QueryContext& queries);

}  // namespace tgfs::process
