#include "provider/unwind/frame_rules.h"

#include <dwarf.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <memory>

#include "provider/arch/signal_frame.h"

namespace tgfs::unwind {
namespace {

constexpr size_t kMaxSavedWordCount = 16;

}  // namespace

bool CompiledRules::apply(Registers& registers, Memory& memory) const {
  if (!registers[base_register]) return false;
  const uint64_t frame_address = *registers[base_register] + base_offset;
  std::array<uint64_t, kMaxSavedWordCount> words;
  const auto bytes = std::as_writable_bytes(std::span(words).first(word_count));
  if (frame_address <= registers[kStackPointer] ||
      memory.read_bytes(frame_address + first_offset, bytes) != bytes.size())
    return false;
  for (const auto& [number, index] : std::span(saved_words).first(saved_count))
    registers[number] = words[index];
  registers[kStackPointer] = frame_address;
  const uint64_t return_address = *std::exchange(registers[kReturnAddressColumn], std::nullopt);
  registers[kProgramCounter] = strip_signature(return_address);
  return true;
}

std::optional<CompiledRules> compile_rules(const FrameRules& rules) {
  const auto is_small = [](uint64_t offset) { return std::in_range<int32_t>(static_cast<int64_t>(offset)); };
  if (rules.is_signal_frame || rules.frame_address.size() != 1) return std::nullopt;
  const Dwarf_Op& base = rules.frame_address[0];
  if (base.atom != DW_OP_bregx || base.number >= kRegisterCount || !is_small(base.number2))
    return std::nullopt;
  std::map<int64_t, RegisterNumber> slots;  // By offset.
  bool has_return_address = false;
  for (const auto& [number, location] : rules.saved_registers) {
    // libdw states the default, that the caller's stack pointer is the frame address.
    if (number == kStackPointer && location.size() == 2 && location[0].atom == DW_OP_call_frame_cfa &&
        location[1].atom == DW_OP_stack_value) {
      continue;
    }
    has_return_address |= number == kReturnAddressColumn;
    if ((number != kReturnAddressColumn && std::ranges::count(kCalleeSavedRegisters, number) == 0) ||
        location.size() != 2 || location[0].atom != DW_OP_call_frame_cfa ||
        location[1].atom != DW_OP_plus_uconst || !is_small(location[1].number) ||
        location[1].number % sizeof(uint64_t) != 0 ||
        !slots.emplace(location[1].number, RegisterNumber{number}).second) {
      return std::nullopt;
    }
  }
  CompiledRules compiled{.base_register = static_cast<RegisterNumber>(base.number),
                         .base_offset = static_cast<int32_t>(base.number2)};
  if (!has_return_address || slots.size() > compiled.saved_words.size()) return std::nullopt;
  compiled.first_offset = static_cast<int32_t>(slots.begin()->first);
  for (const auto& [offset, number] : slots) {
    const size_t index = (offset - compiled.first_offset) / sizeof(uint64_t);
    if (index >= kMaxSavedWordCount) return std::nullopt;
    compiled.saved_words[compiled.saved_count++] = {number, index};
    compiled.word_count = index + 1;
  }
  return compiled;
}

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
  if (dwarf_frame_info(frame, nullptr, &rules.row_end, &rules.is_signal_frame) != kReturnAddressColumn ||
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
