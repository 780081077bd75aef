// The contents of `stack`, `stack_source`, `thread_stacks` and `registers`.
#pragma once

#include "provider/process/capture/thread_capture.h"

namespace tgfs::process {

Result<std::string> read_stacks(const Process& process, ModuleCache& modules, ThreadSelection selection,
                                unwind::FrameStyle style);

// Of the main thread.
Result<std::string> read_registers(const Process& process);

}  // namespace tgfs::process
