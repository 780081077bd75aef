// What a machine instruction does to the stack pointer and to the flow of control. Each architecture has one
// source file that implements this header.
#pragma once

#include <vector>

#include "provider/unwind/machine_state.h"

namespace tgfs::unwind {

inline constexpr size_t kMaxInstructionBytes = 15;

// clang-format off
enum class InstructionKind : uint8_t {
  kOther,
  kGrowStack,        // sp -= value
  kAlignStack,       // Lowers sp by at most `value`.
  kSetStack,         // sp gets a value that only run time knows, as in alloca.
  kSetFramePointer,  // fp = sp + value
  kRestoreStack,     // sp = fp + value
  kSetProbeLimit,    // The next stack probe loop ends at sp + value.
  kTestProbeLimit,   // The next instruction is the branch of that loop.
  kCall, kJump, kBranch,     // To the address `value`.
  kCallSlot, kJumpSlot,      // Through the pointer at the address `value`.
  kCallIndirect, kJumpIndirect,
  kReturn,
  kTrap,
};
// clang-format on

struct Instruction {
  InstructionKind kind = InstructionKind::kOther;
  uint8_t size = 0;
  int64_t value = 0;
};

// `code` is located at `address`. Returns nothing if it does not start with a whole, known instruction.
std::optional<Instruction> decode_instruction(std::span<const uint8_t> code, uint64_t address);

// Returns the call instructions that can end at `return_address`, the most probable first.
std::vector<Instruction> decode_preceding_calls(Memory& code, uint64_t return_address);

// Returns the address of the pointer that the PLT entry at `address` jumps through, if it is one.
std::optional<uint64_t> decode_stub(Memory& code, uint64_t address);

}  // namespace tgfs::unwind
