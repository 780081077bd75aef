// The stacks of a process's threads in one read, and their text.
#pragma once

#include <map>

#include "provider/process/capture/thread_stack.h"
#include "provider/symbols/stack_text.h"

namespace tgfs::process {

// The event loop formats at most this many frames, and a deeper stack is not cached.
inline constexpr size_t kMaxSmallFrameCount = 1024;

class StackSet {
 public:
  // Returns the set's copy of `stack`, which threads with equal stacks share.
  const ThreadStackPointer& add_stack(size_t thread_index, ThreadStackPointer stack);

  bool empty() const { return threads_.empty(); }
  // Whether `format_text` is cheap enough for the event loop.
  bool is_small() const { return frame_count_ <= kMaxSmallFrameCount; }
  // Names each distinct frame of each distinct stack once. Equal sets share their text.
  Result<Bytes> format_text(symbols::FrameStyle style, bool has_thread_headers, bool has_function_ids,
                            QueryContext& queries) const;

 private:
  // Covers all that determines the text, including the versions of the files as far as they are known.
  Digest compute_text_key(uint64_t format) const;

  std::map<Digest, ThreadStackPointer> distinct_stacks_;
  std::map<size_t, const ThreadStack*> threads_;  // By their index.
  size_t frame_count_ = 0;
  Digest digest_;  // Independent of the order in which the stacks were added.
};

}  // namespace tgfs::process
