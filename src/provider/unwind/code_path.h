// The height of the stack at an instruction, derived from the machine code that leads to it.
#pragma once

#include "provider/unwind/arch/instruction.h"

namespace tgfs::unwind {

// Heights are distances from the return address down to the stack pointer, in bytes.
struct StackState {
  int64_t height = 0;
  int64_t alignment_slack = 0;                  // The height may be larger by up to this much.
  std::optional<int64_t> frame_pointer_height;  // Empty unless the code has set up a frame pointer.
  bool is_dynamic = false;                      // `height` is meaningless, for example after alloca.
  int64_t probe_limit_height = 0;
  uint64_t function_start = 0;  // The entry, or the target of the last jump that looks like a tail call.
};

struct CodePath {
  std::optional<StackState> state;  // Before the goal. Empty if no path reaches it.
  bool has_unknown_exit = false;    // A path leaves through an indirect jump, or could not be followed.
};

// Follows every path from the entry of a function, through tail calls, but not into calls. The goal is the
// instruction that contains `goal`. `function_end` is needed for the targets of jump tables.
CodePath trace_code_path(Memory& code, uint64_t entry, std::optional<uint64_t> function_end, uint64_t goal);

// Follows every path from `address` to a return. Returns the height at `address` if they all agree on it.
std::optional<int64_t> trace_to_return(Memory& code, uint64_t address);

}  // namespace tgfs::unwind
