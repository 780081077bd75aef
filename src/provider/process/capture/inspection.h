// The contents of `stack`, `stack_source`, `thread_stacks` and `registers`.
#pragma once

#include "provider/process/capture/module_cache.h"
#include "provider/process/process.h"
#include "provider/unwind/unwinder.h"

namespace tgfs::process {

// Of the main thread.
Result<std::string> read_stack(const Process& process, ModuleCache& modules, unwind::FrameStyle style);
Result<std::string> read_registers(const Process& process);

Result<std::string> read_thread_stacks(const Process& process, ModuleCache& modules,
                                       unwind::FrameStyle style);

}  // namespace tgfs::process
