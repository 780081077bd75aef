// The rules that recover a caller's registers at one instruction.
#pragma once

#include <utility>

#include "provider/unwind/expression.h"

namespace tgfs::unwind {

// The usual rules, which need no evaluation: the frame address is a register plus a constant, and the return
// address and callee-saved registers are at constant offsets from that.
struct CompiledRules {
  // Makes `registers` those of the caller. Returns false, and changes nothing, unless all values are
  // available and the caller's frame is at a higher address.
  bool apply(Registers& registers, Memory& memory) const;

  RegisterNumber base_register{};
  uint8_t saved_count = 0;
  int32_t base_offset = 0;
  int32_t first_offset = 0;  // Of the block of words that holds the saved registers.
  uint8_t word_count = 0;
  std::array<std::pair<RegisterNumber, uint8_t>, kCalleeSavedRegisters.size() + 1> saved_words{};
};

struct FrameRules {
  Expression frame_address;
  std::vector<std::pair<uint8_t, Expression>> saved_registers;  // Register numbers and their locations.
  std::optional<uint64_t> function_start;                       // Link-time, from the FDE.
  std::optional<uint64_t> function_end;
  uint64_t row_end = 0;       // Link-time: the next address that has other rules.
  bool is_outermost = false;  // The return address is undefined.
  bool is_signal_frame = false;
  std::optional<CompiledRules> compiled;

  // False for code without call frame information.
  bool is_defined() const { return !frame_address.empty(); }
  // Whether the return address is in the link register.
  bool keeps_link_register() const;
};

// Returns nothing if `frame_information` is null or does not cover `address`.
std::optional<FrameRules> find_frame_rules(Dwarf_CFI* frame_information, uint64_t address);

// Returns the first address above `address` that has other rules, or nothing as find_frame_rules does.
std::optional<uint64_t> find_row_end(Dwarf_CFI* frame_information, uint64_t address);

std::optional<CompiledRules> compile_rules(const FrameRules& rules);

// For the code that a signal handler returns to.
FrameRules make_signal_frame_rules();

Registers compute_caller_registers(const FrameRules& rules, const Registers& registers, Memory& memory);

}  // namespace tgfs::unwind
