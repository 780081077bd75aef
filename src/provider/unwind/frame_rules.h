// The rules that recover a caller's registers at one instruction.
#pragma once

#include <utility>

#include "provider/unwind/expression.h"

namespace tgfs::unwind {

struct FrameRules {
  Expression frame_address;
  std::vector<std::pair<uint8_t, Expression>> saved_registers;  // Register numbers and their locations.
  std::optional<uint64_t> function_start;                       // Link-time, from the FDE.
  bool is_outermost = false;                                    // The return address is undefined.
  bool is_signal_frame = false;
  bool is_assumed = false;  // The code has no call frame information.
};

// Returns nothing if `frame_information` is null or does not cover `address`.
std::optional<FrameRules> find_frame_rules(Dwarf_CFI* frame_information, uint64_t address);

// Returns the rules of a frame-pointer chain, for code without call frame information.
FrameRules make_frame_pointer_rules();

Registers compute_caller_registers(const FrameRules& rules, const Registers& registers, Memory& memory);

}  // namespace tgfs::unwind
