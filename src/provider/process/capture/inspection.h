// The contents of `stack`, `stack_source`, `thread_stacks` and `registers`.
#pragma once

#include "provider/process/capture/thread_capture.h"
#include "provider/symbols/stack_text.h"

namespace tgfs::process {

// Which frames show a Python program.
enum class InterpreterView : uint8_t { kPythonFrames, kNativeFrames };

struct StackRead {
  ProcessPointer process;
  std::shared_ptr<ModuleCache> modules;
  ThreadSelection selection = ThreadSelection::kMain;
  symbols::FrameStyle style = symbols::FrameStyle::kFunction;
  InterpreterView view = InterpreterView::kPythonFrames;
  ByteRange range;
};

// May block. The continuation only names the captured frames, unless call frame information has arrived.
Result<Bytes> read_stacks(const StackRead& read, QueryContext& queries);

// Of the main thread.
Result<std::string> read_registers(const Process& process);

}  // namespace tgfs::process
