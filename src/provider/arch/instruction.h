// What a machine instruction does to the stack pointer, the return address and the flow of control.
#pragma once

#include <span>
#include <vector>

#include "provider/arch/abi.h"

namespace tgfs::arch {

// clang-format off
enum class InstructionKind : uint8_t {
  kOther,
  kGrowStack,        // sp -= value
  kAlignStack,       // Lowers sp by at most `value`.
  kSetStack,         // sp gets a value that only run time knows, as in alloca.
  kSetFramePointer,  // fp = sp + value
  kRestoreStack,     // sp = fp + value
  kSetStackLimit,    // limit = sp + value, in a scratch register
  kTestStackLimit,   // The next instruction is the branch of a stack probe loop that ends at the limit.
  kAlignToStackLimit,        // sp = limit, lowered by at most `value`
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
  // Where the instruction stores or loads the link register, from the value that sp has afterwards.
  std::optional<int32_t> link_store_offset;
  std::optional<int32_t> link_load_offset;

  bool is_call() const {
    return kind == InstructionKind::kCall || kind == InstructionKind::kCallSlot ||
           kind == InstructionKind::kCallIndirect;
  }
};

// `code` is located at `address`. Returns nothing if it does not start with a whole, known instruction. A
// sequence that builds one operand may count as one instruction.
std::optional<Instruction> decode_instruction(std::span<const uint8_t> code, uint64_t address);

// Returns the sizes of the call instructions that can end at `return_address`, the most probable first.
std::span<const size_t> list_call_sizes(uint64_t return_address);

inline constexpr size_t kStubBytes = 12;
// `code` is located at `address`. If it is a PLT entry, returns the address of the pointer that it jumps
// through.
std::optional<uint64_t> decode_stub(const std::array<uint8_t, kStubBytes>& code, uint64_t address);

}  // namespace tgfs::arch
