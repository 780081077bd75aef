// The contents of `stack`, `thread_stacks` and their variants.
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
  std::optional<pid_t> thread_id;        // Replaces the main thread of ThreadSelection::kMain.
  std::function<Status()> check_thread;  // Optional. Follows each capture, and can reject it. Does not block.
};

// Without blocking, offers steps and returns EWOULDBLOCK unless the read is of one thread that has slept
// since its last capture. The continuation only names the captured frames, unless call frame information has
// arrived.
Result<Bytes> read_stacks(const StackRead& read, Blocking blocking, QueryContext& queries);

// Does the part of a first read that needs neither a stop nor the session. May block.
void prepare_target(const Process& process, ModuleCache& modules);

}  // namespace tgfs::process
