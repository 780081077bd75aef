#include "provider/unwind/frame_rules.h"

#include <dwarf.h>

#include <cstdlib>
#include <memory>

namespace tgfs::unwind {

std::optional<FrameRules> find_frame_rules(Dwarf_CFI* frame_information, uint64_t address) {
  Dwarf_Frame* frame = nullptr;
  if (dwarf_cfi_addrframe(frame_information, address, &frame) != 0) return std::nullopt;
  const std::unique_ptr<Dwarf_Frame, decltype(&std::free)> frame_owner(frame, std::free);

  FrameRules rules;
  Dwarf_Op* operations = nullptr;
  size_t operation_count = 0;
  if (dwarf_frame_info(frame, nullptr, nullptr, &rules.is_signal_frame) != kReturnAddressColumn ||
      dwarf_frame_cfa(frame, &operations, &operation_count) != 0) {
    return std::nullopt;
  }
  rules.frame_address.assign(operations, operations + operation_count);
  for (uint8_t number = 0; number < kRegisterCount; ++number) {
    std::array<Dwarf_Op, 3> storage{};
    if (dwarf_frame_register(frame, number, storage.data(), &operations, &operation_count) != 0) continue;
    if (operation_count > 0) {
      rules.saved_registers.emplace_back(number, Expression(operations, operations + operation_count));
    } else if (number == kReturnAddressColumn) {
      rules.is_outermost = true;
    }
  }
  return rules;
}

std::optional<uint64_t> find_row_end(Dwarf_CFI* frame_information, uint64_t address) {
  Dwarf_Frame* frame = nullptr;
  if (dwarf_cfi_addrframe(frame_information, address, &frame) != 0) return std::nullopt;
  Dwarf_Addr end = 0;
  dwarf_frame_info(frame, nullptr, &end, nullptr);
  std::free(frame);
  return end > address ? std::optional(end) : std::nullopt;
}

Registers compute_caller_registers(const FrameRules& rules, const Registers& registers, Memory& memory) {
  ExpressionContext context{registers, memory};
  context.frame_address = evaluate_value(rules.frame_address, context);

  Registers caller;
  for (const RegisterNumber callee_saved : kCalleeSavedRegisters) {
    caller[callee_saved] = registers[callee_saved];
  }
  caller[kStackPointer] = context.frame_address;
  for (const auto& [number, location] : rules.saved_registers) {
    caller[number] = evaluate_location(location, context);
  }
  caller[kProgramCounter] = caller[kReturnAddressColumn];
  return caller;
}

}  // namespace tgfs::unwind
