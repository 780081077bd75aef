// A node's part of the filter `threads`: splits its members' contents into the stacks of their threads.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "filter/builtin/thread_state.h"

namespace tgfs {

// Appends `stack` without the indentation of `thread_stacks`, and ends each frame with a newline.
void append_unindented_frames(std::string& buffer, std::string_view stack);

// Applies `cut` once to each distinct stack.
class ThreadCutter {
 public:
  struct Stack {
    Digest digest;
    Bytes bytes;
  };

  // `cut` outlives this object. Only the event loop may pass `may_use_cache`.
  ThreadCutter(const Transform& cut, bool may_use_cache) : cut_(cut), may_use_cache_(may_use_cache) {}

  // Returns null if `frames`, whose digest is `digest`, stay as they are. The result is valid until the next
  // call.
  const Stack* cut_stack(const Digest& digest, std::string_view frames);

 private:
  const Transform& cut_;
  bool may_use_cache_;
  absl::flat_hash_map<Digest, std::optional<Stack>, DigestHash> stacks_;
  size_t byte_count_ = 0;
};

// A content is that of `thread_stacks`, or else the stack of one thread.
std::string map_threads(NodeId node, std::span<const Result<Bytes>> members,
                        std::span<const ChildContent> children, ThreadCutter& cutter, bool takes_function_ids,
                        std::vector<RetainedContent>& retained);

}  // namespace tgfs
