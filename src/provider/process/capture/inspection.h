// The contents of `stack`, `stack_source`, `thread_stacks` and `registers`.
#pragma once

#include "provider/process/capture/thread_capture.h"

namespace tgfs::process {

// Which frames show a Python program.
enum class InterpreterView : uint8_t { kPythonFrames, kNativeFrames };

Result<std::string> read_stacks(const Process& process, ModuleCache& modules, ThreadSelection selection,
                                unwind::FrameStyle style,
                                InterpreterView view = InterpreterView::kPythonFrames);

// Of the main thread.
Result<std::string> read_registers(const Process& process);

}  // namespace tgfs::process
