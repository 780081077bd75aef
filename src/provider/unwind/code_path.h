// The height of the stack at an instruction, derived from the machine code that leads to it.
#pragma once

#include "provider/arch/instruction.h"
#include "provider/unwind/machine_state.h"

namespace tgfs::unwind {

// Heights are distances in bytes, down from the value that the stack pointer has at the function's entry.
struct StackState {
  int64_t height = 0;                           // Of the stack pointer.
  int64_t alignment_slack = 0;                  // The height may be larger by up to this much.
  std::optional<int64_t> frame_pointer_height;  // Empty unless the code has set up a frame pointer.
  bool is_dynamic = false;                      // `height` is meaningless, for example after alloca.
  int64_t limit_height = 0;
  uint64_t function_start = 0;  // The entry, or the target of the last jump that looks like a tail call.
  // Empty while the return address is in the link register.
  std::optional<int64_t> return_address_height = kHasLinkRegister ? std::nullopt : std::optional<int64_t>(0);
  // Of the last load of the link register that no store on the path precedes.
  std::optional<int64_t> loaded_link_height;
};

// Both are offsets from the stack pointer.
struct ReturnLocation {
  int64_t caller_stack_offset = 0;
  std::optional<int64_t> slot_offset;  // Of the return address. Empty if it is in the link register.

  bool operator==(const ReturnLocation&) const = default;
};

struct CodePath {
  std::optional<StackState> state;  // Before the goal. Empty if no path reaches it.
  bool has_unknown_exit = false;    // A path leaves through an indirect jump, or could not be followed.
};

// Follows every path from the entry of a function, through tail calls, but not into calls. The goal is the
// instruction that contains `goal`. `function_end` is needed for the targets of jump tables.
CodePath trace_code_path(Memory& code, uint64_t entry, std::optional<uint64_t> function_end, uint64_t goal);

// Follows every path from `address` to a return. Returns nothing unless they all agree.
std::optional<ReturnLocation> trace_to_return(Memory& code, uint64_t address);

// Returns the return addresses of the calls on the paths that trace_code_path follows.
std::vector<uint64_t> trace_calls(Memory& code, uint64_t entry, std::optional<uint64_t> function_end);

}  // namespace tgfs::unwind
