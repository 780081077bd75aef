// The contents of `variables` and of `globals/NAME`.
#pragma once

#include "provider/process/capture/module_cache.h"
#include "provider/process/process.h"

namespace tgfs::process {

// Returns a line `NAME: VALUE` for each global of the main script, and a line `FUNCTION.NAME: VALUE` for each
// argument and local variable of the main thread's frames.
Result<std::string> read_variables(const Process& process, ModuleCache& modules);

// Returns the value on one line, or ENOENT.
Result<std::string> read_global_variable(const Process& process, ModuleCache& modules, std::string_view name);

}  // namespace tgfs::process
