// Stack unwinding.
#pragma once

#include "provider/unwind/code_map.h"
#include "provider/unwind/stack.h"

namespace tgfs::unwind {

// A deeper stack keeps its two ends, with the frame `[omitted frames]` between them.
inline constexpr size_t kMaxFrameCount = 16384;

struct UnwindOptions {
  bool keeps_registers = false;
  // Optional. Gets the total size before a deep stack takes more memory, and returns false to truncate it.
  std::function<bool(size_t)> reserve_bytes;
};

// Needs only the program counter and the stack pointer. The frame `[inferred callers]` follows the frames
// that are not proven.
Stack unwind_stack(const Registers& registers, Memory& memory, CodeMap& code_map,
                   const UnwindOptions& options = {});

}  // namespace tgfs::unwind
