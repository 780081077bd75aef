// The contents of `stack`, `thread_stacks` and their variants, and of `registers`.
#pragma once

#include "provider/process/capture/thread_capture.h"
#include "provider/symbols/stack_text.h"

namespace tgfs::process {

struct StackFormat {
  ThreadSelection selection = ThreadSelection::kMain;
  symbols::FrameStyle style = symbols::FrameStyle::kFunction;
  InterpreterView view = InterpreterView::kPythonFrames;
};

struct StackRead : StackFormat {
  std::shared_ptr<CaptureTarget> target;
  std::shared_ptr<ModuleCache> modules;
  ByteRange range;
};

// Does not block. Returns nothing unless the main thread has slept since its last capture.
std::optional<Result<Bytes>> read_unchanged_stack(const StackRead& read, QueryContext& queries);

// Has no effect before the first step. The continuation only names the captured frames, unless call frame
// information has arrived.
QueryContext::Steps make_stack_read_steps(StackRead read);
// Runs those steps.
Result<Bytes> read_stacks(const StackRead& read, QueryContext& queries);

// Does the part of a first read that needs neither a stop nor the session. May block.
void prepare_target(const Process& process, ModuleCache& modules);

// Of the main thread.
Result<std::string> read_registers(CaptureTarget& target, TimePoint deadline);

}  // namespace tgfs::process
