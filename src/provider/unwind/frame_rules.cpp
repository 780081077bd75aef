#include "provider/unwind/frame_rules.h"

#include <dwarf.h>

#include <algorithm>
#include <cstdlib>
#include <memory>

#include "provider/arch/signal_frame.h"

namespace tgfs::unwind {

bool FrameRules::keeps_link_register() const {
  return kHasLinkRegister && is_defined() && !is_outermost &&
         std::ranges::count(saved_registers, kReturnAddressColumn, &std::pair<uint8_t, Expression>::first) ==
             0;
}

FrameRules make_signal_frame_rules() {
  const auto get_location = [](RegisterNumber number) {
    return Dwarf_Op{DW_OP_bregx, kStackPointer, get_signal_frame_offset(number)};
  };
  FrameRules rules{.frame_address = {get_location(kStackPointer), {DW_OP_deref}}, .is_signal_frame = true};
  for (uint8_t number = 0; number < kRegisterCount; ++number)
    rules.saved_registers.emplace_back(number, Expression{get_location(RegisterNumber{number})});
  return rules;
}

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
      // libdw returns a null pointer for a register that keeps its value.
      rules.is_outermost = !kHasLinkRegister || operations != nullptr;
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
  if (kHasLinkRegister) caller[kReturnAddressColumn] = registers[kReturnAddressColumn];
  caller[kStackPointer] = context.frame_address;
  for (const auto& [number, location] : rules.saved_registers) {
    caller[number] = evaluate_location(location, context);
  }
  // Only a signal frame has both the program counter and the link register.
  if (!caller[kProgramCounter] && caller[kReturnAddressColumn]) {
    caller[kProgramCounter] = strip_signature(*caller[kReturnAddressColumn]);
    caller[kReturnAddressColumn].reset();
  }
  return caller;
}

}  // namespace tgfs::unwind
