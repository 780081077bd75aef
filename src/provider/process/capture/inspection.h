// The contents of `stack`, `stack_source`, `thread_stacks` and `registers`.
#pragma once

#include <atomic>

#include "provider/process/capture/thread_capture.h"
#include "provider/symbols/stack_text.h"

namespace tgfs::process {

struct StackFormat {
  ThreadSelection selection = ThreadSelection::kMain;
  symbols::FrameStyle style = symbols::FrameStyle::kFunction;
  InterpreterView view = InterpreterView::kPythonFrames;
};

struct StackRead : StackFormat {
  ProcessPointer process;
  std::shared_ptr<ModuleCache> modules;
  ByteRange range;
};

// May block. The continuation only names the captured frames, unless call frame information has arrived.
Result<Bytes> read_stacks(const StackRead& read, QueryContext& queries);

// Does not block. Returns EWOULDBLOCK unless the main thread has slept since its last capture.
Result<Bytes> read_unchanged_stack(const StackRead& read, QueryContext& queries);

// Captures the threads of several reads together. Returns nothing for a read that needs `read_stacks`: one
// that has failed, or that lacks call frame information or consistent Python frames.
std::vector<ThreadsPointer> capture_stacks_together(std::span<const StackRead> reads, AnswerCache& answers,
                                                    const std::atomic<bool>& is_canceled);
// Does not block.
Bytes format_captured_stacks(const StackRead& read, const ThreadsPointer& threads, QueryContext& queries);

// Of the main thread.
Result<std::string> read_registers(const Process& process);

}  // namespace tgfs::process
