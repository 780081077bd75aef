#include "provider/unwind/caller_finder.h"

#include <dwarf.h>

#include <algorithm>

namespace tgfs::unwind {
namespace {

constexpr uint64_t kWordBytes = sizeof(uint64_t);
// A frame that needs its frame pointer may hold automatic arrays.
constexpr uint64_t kMaxDynamicFrameBytes = 256 << 20;
constexpr uint64_t kMaxUndescribedFrameBytes = 1 << 20;
constexpr uint64_t kMaxAlignmentBytes = 4096;
constexpr size_t kMaxCheckedFrameCount = 64;

bool uses_register(const FrameRules& rules, int number) {
  return std::ranges::any_of(rules.frame_address, [&](const Dwarf_Op& operation) {
    return operation.atom == DW_OP_breg0 + number ||
           (operation.atom == DW_OP_bregx && std::cmp_equal(operation.number, number));
  });
}

bool needs_frame_pointer(const Cursor& cursor, const FrameRules& rules) {
  return !cursor.registers[kFramePointer] && uses_register(rules, kFramePointer);
}

// At a call, only the loader's trampoline has a frame that is based on neither pointer.
bool is_lazy_binding(const FrameRules& rules) {
  return rules.is_defined() && !uses_register(rules, kStackPointer) && !uses_register(rules, kFramePointer);
}

std::optional<uint64_t> get_function_start(const LoadedFile* file, const FrameRules& rules) {
  if (!rules.function_start) return std::nullopt;
  return (file != nullptr ? file->load_bias : 0) + *rules.function_start;
}

}  // namespace

std::optional<Step> CallerFinder::find_caller(const Cursor& cursor, const LoadedFile* file,
                                              const FrameRules& rules) {
  if (const auto caller = find_exact_caller(cursor, file, rules)) return Step{*caller};
  if (const auto frame_address = evaluate_value(rules.frame_address, {cursor.registers, stack_})) {
    // Otherwise, rules that have their frame address fail only on memory that is unreadable.
    if (!rules.keeps_link_register() || cursor.is_return_address) return std::nullopt;
    return find_caller_of_leaf(cursor, get_function_start(file, rules), *frame_address);
  }
  if (rules.is_defined()) return scan_stack(cursor, file, rules);
  const auto location = code_map_.find_return_location(cursor.registers[kProgramCounter].value_or(0));
  if (location && location->slot_offset >= 0) {
    // The slot is still checked: after a call that does not return, the trace enters the next function.
    const uint64_t slot = cursor.get_stack_pointer() + *location->slot_offset;
    if (auto step = try_slot(cursor, file, rules, slot, location)) return step;
  } else if (kHasLinkRegister && !cursor.is_return_address) {
    if (auto step = try_link_register(cursor, location)) return step;
  }
  return scan_stack(cursor, file, rules);
}

std::optional<Step> CallerFinder::find_caller_of_invalid_address(const Cursor& cursor) {
  const uint64_t return_address =
      kHasLinkRegister ? cursor.get_link_address() : stack_.read_return_address(cursor.get_stack_pointer());
  if (!code_map_.find_call(return_address)) return scan_stack(cursor, nullptr, {});
  // No instruction has run since the call, so the other registers are the caller's.
  Cursor caller{cursor.registers, true};
  caller.registers[kReturnAddressColumn].reset();
  caller.registers[kProgramCounter] = return_address;
  caller.registers[kStackPointer] = cursor.get_stack_pointer() + kCallStackBytes;
  return Step{caller};
}

std::optional<Cursor> CallerFinder::apply_rules(Registers registers, const FrameRules& rules) {
  registers = compute_caller_registers(rules, registers, stack_);
  if (!registers[kProgramCounter] || !registers[kStackPointer]) return std::nullopt;
  return Cursor{registers, !rules.is_signal_frame};
}

std::optional<Cursor> CallerFinder::find_exact_caller(const Cursor& cursor, const LoadedFile* file,
                                                      const FrameRules& rules) {
  if (!needs_frame_pointer(cursor, rules)) return apply_rules(cursor.registers, rules);
  const auto function_start = get_function_start(file, rules);
  const auto state =
      function_start ? code_map_.find_path(*function_start, cursor.get_address()).state : std::nullopt;
  if (!state || state->is_dynamic || !state->frame_pointer_height || !state->return_address_height ||
      static_cast<uint64_t>(state->alignment_slack) > kMaxAlignmentBytes) {
    return std::nullopt;
  }
  std::vector<Cursor> callers;
  for (const uint64_t slot : list_return_slots(cursor, *function_start, *state)) {
    Registers registers = cursor.registers;
    registers[kFramePointer] = slot + *state->return_address_height - *state->frame_pointer_height;
    if (const auto caller = apply_rules(registers, rules)) callers.push_back(*caller);
  }
  // The flag keeps a chain of aligned frames from taking exponential time.
  if (callers.size() > 1 && !std::exchange(is_comparing_callers_, true)) {
    std::erase_if(callers, [&](const Cursor& caller) {
      return evaluate_chain(caller, false, {}) == ChainVerdict::kInvalid;
    });
    is_comparing_callers_ = false;
  }
  return callers.size() == 1 ? std::optional(callers[0]) : std::nullopt;
}

// One slot within the alignment slack holds the return address. Returns those that fit best.
std::vector<uint64_t> CallerFinder::list_return_slots(const Cursor& cursor, uint64_t function_start,
                                                      const StackState& state) {
  const uint64_t lowest_slot = cursor.get_stack_pointer() + state.height - *state.return_address_height;
  std::vector<uint64_t> slots;
  if (state.alignment_slack == 0) {
    if (is_return_address(stack_.read_return_address(lowest_slot))) slots.push_back(lowest_slot);
    return slots;
  }
  Fit best_fit = Fit::kPossible;
  for (uint64_t slot = lowest_slot; slot <= lowest_slot + state.alignment_slack; slot += kWordBytes) {
    const Fit fit = evaluate_call(cursor, slot, function_start).fit;
    if (fit > best_fit) slots.clear();
    best_fit = std::max(best_fit, fit);
    if (fit == best_fit) slots.push_back(slot);
  }
  return slots;
}

bool CallerFinder::is_return_address(uint64_t address) {
  return code_map_.find_call(address) || code_map_.find_rules(address - 1)->is_signal_frame ||
         code_map_.is_entry_trampoline(address);
}

std::optional<Step> CallerFinder::scan_stack(const Cursor& cursor, const LoadedFile* file,
                                             const FrameRules& rules) {
  const uint64_t start = cursor.get_stack_pointer();
  std::optional<Step> step;
  const auto visit_slot = [&](uint64_t slot) {
    step = try_slot(cursor, file, rules, slot, std::nullopt);
    return step || ++rejected_count_ >= kMaxRejectedCount;
  };
  // A frame pointer is rarely unknown unless the thread sleeps, so its arrays need not be in the snapshot.
  const bool may_have_arrays = needs_frame_pointer(cursor, rules);
  const uint64_t end = start + (may_have_arrays ? kMaxSmallFrameBytes : kMaxUndescribedFrameBytes);
  for (uint64_t slot = start; slot < end; slot += kWordBytes) {
    const auto value = stack_.read_value<uint64_t>(slot);
    if (!value || (code_map_.is_code(strip_signature(*value) - 1) && visit_slot(slot))) return step;
  }
  if (may_have_arrays) code_map_.visit_code_pointers(end, kMaxDynamicFrameBytes, visit_slot);
  return step;
}

std::optional<Step> CallerFinder::try_slot(const Cursor& cursor, const LoadedFile* file,
                                           const FrameRules& rules, uint64_t slot,
                                           const std::optional<ReturnLocation>& location) {
  const auto known_start = get_function_start(file, rules);
  const auto [fit, function_start, frame_address] = evaluate_call(cursor, slot, known_start);
  if (fit == Fit::kImpossible) return std::nullopt;
  const bool is_guess = fit == Fit::kPossible && !location;

  std::optional<Cursor> caller;
  if (needs_frame_pointer(cursor, rules)) {
    Registers registers = cursor.registers;
    registers[kFramePointer] = slot - kReturnAddressOffset;
    caller = apply_rules(registers, rules);
  } else {
    caller = make_caller_at(
        cursor, slot, location ? cursor.get_stack_pointer() + location->caller_stack_offset : frame_address);
  }
  if (!caller || caller->registers[kProgramCounter] != stack_.read_return_address(slot)) return std::nullopt;
  const ChainVerdict verdict = evaluate_chain(*caller, is_guess, known_start);
  if (verdict == ChainVerdict::kInvalid) return std::nullopt;
  if (verdict == ChainVerdict::kUnverified && is_guess) {
    // Generated code that keeps a frame pointer offers a better candidate.
    const uint64_t frame_slot = cursor.registers[kFramePointer].value_or(0) + kReturnAddressOffset;
    if (frame_slot > slot && frame_slot - slot < kMaxUndescribedFrameBytes &&
        evaluate_call(cursor, frame_slot, known_start).fit != Fit::kImpossible) {
      return std::nullopt;
    }
  }
  return Step{*caller, fit != Fit::kProven && !location,
              fit == Fit::kPossible ? std::nullopt : function_start};
}

// The frame may have changed every callee-saved register, so the caller's are unknown.
std::optional<Cursor> CallerFinder::make_caller_at(const Cursor& cursor, uint64_t slot,
                                                   std::optional<uint64_t> stack_pointer) {
  const uint64_t return_address = stack_.read_return_address(slot);
  const auto frame_pointer = stack_.read_value<uint64_t>(slot - kReturnAddressOffset);
  auto caller = stack_pointer ? Cursor::make_caller(return_address, *stack_pointer)
                              : search_caller_frame(return_address, slot + kWordBytes, frame_pointer);
  if (caller && cursor.registers[kFramePointer] == slot - kReturnAddressOffset) {
    caller->registers[kFramePointer] = frame_pointer;
  }
  return caller;
}

// Evaluates the value at `slot` as the return address of `callee`.
CallerFinder::CallVerdict CallerFinder::evaluate_call(const Cursor& callee, uint64_t slot,
                                                      std::optional<uint64_t> function_start) {
  CallVerdict verdict{.function_start = function_start};
  if (!kHasLinkRegister) verdict.frame_address = slot + kCallStackBytes;
  const auto state = evaluate_call_path(callee, stack_.read_return_address(slot), verdict);
  if (!state) return verdict;
  if (!state->return_address_height) return state->is_dynamic ? verdict : CallVerdict();
  const uint64_t entry_stack_pointer = slot + *state->return_address_height;
  const uint64_t excess = entry_stack_pointer - callee.get_stack_pointer() - state->height;
  if (!state->is_dynamic && excess > static_cast<uint64_t>(state->alignment_slack)) return {};
  verdict.frame_address = entry_stack_pointer + kCallStackBytes;
  return verdict;
}

// Updates `verdict` with what the code alone shows. Returns the callee's state if the call leads to it.
std::optional<StackState> CallerFinder::evaluate_call_path(const Cursor& callee, uint64_t return_address,
                                                           CallVerdict& verdict) {
  if (!code_map_.is_code(return_address - 1)) return std::nullopt;
  const auto call = code_map_.find_call(return_address);
  if (!call) {
    if (code_map_.find_rules(return_address - 1)->is_signal_frame) verdict.fit = Fit::kPossible;
    return std::nullopt;
  }
  const uint64_t address = callee.get_address();
  // A PLT entry may be the callee itself.
  const auto entry = call->kind == InstructionKind::kCall && address - call->value < kMaxInstructionBytes
                         ? std::optional<uint64_t>(call->value)
                         : code_map_.find_call_target(*call);
  const CodePath path = entry ? code_map_.find_path(*entry, address) : CodePath{.has_unknown_exit = true};
  if (path.state) {
    if (!verdict.function_start) verdict.function_start = path.state->function_start;
    verdict.fit = path.state->is_dynamic || path.state->alignment_slack > 0 ? Fit::kReachable : Fit::kProven;
  } else if (entry && entry == verdict.function_start) {
    verdict.fit = Fit::kReachable;  // For example, an exception handler.
  } else if (path.has_unknown_exit || call->kind == InstructionKind::kCallSlot) {
    verdict.fit = Fit::kPossible;  // A function pointer in a variable may have changed since the call.
  }
  return path.state;
}

// A stale return address may fit its callee, but its own callers have been overwritten further up.
CallerFinder::ChainVerdict CallerFinder::evaluate_chain(Cursor cursor, bool is_computed_call,
                                                        std::optional<uint64_t> callee_start) {
  for (size_t index = 0; index < kMaxCheckedFrameCount; ++index) {
    const auto region =
        code_map_.is_code(cursor.get_address()) ? code_map_.find_region(cursor.get_address()) : std::nullopt;
    if (!region) return cursor.is_return_address ? ChainVerdict::kInvalid : ChainVerdict::kUnverified;
    const auto rules = code_map_.find_rules(region->file, cursor.get_address());
    const auto function_start = get_function_start(region->file.get(), *rules);
    // An array holds the frames of its function's earlier calls, and those of lazy binding. Both lead back to
    // live frames, so only a direct call is evidence for them.
    if (is_computed_call && ((function_start && function_start == callee_start) || is_lazy_binding(*rules))) {
      return ChainVerdict::kInvalid;
    }
    if (rules->is_outermost) return ChainVerdict::kValid;
    const auto caller = find_exact_caller(cursor, region->file.get(), *rules);
    if (!caller) {
      if (evaluate_value(rules->frame_address, {cursor.registers, stack_})) return ChainVerdict::kInvalid;
      return index == 0 ? ChainVerdict::kUnverified : ChainVerdict::kValid;
    }
    if (caller->is_return_address) {
      if (caller->get_stack_pointer() <= cursor.get_stack_pointer() && index == 0)
        return ChainVerdict::kInvalid;
      // Some libraries of user-level threads end a stack with a null return address.
      if (caller->registers[kProgramCounter] == 0 && !is_computed_call) return ChainVerdict::kUnverified;
      if (!code_map_.is_code(caller->get_address())) return ChainVerdict::kInvalid;
      const uint64_t return_address = caller->get_address() + 1;
      if (code_map_.is_entry_trampoline(return_address)) return ChainVerdict::kValid;
      if (!can_call_reach(return_address, cursor.get_address(), function_start))
        return ChainVerdict::kInvalid;
    }
    cursor = *caller;
  }
  return ChainVerdict::kValid;
}

bool CallerFinder::can_call_reach(uint64_t return_address, uint64_t address,
                                  std::optional<uint64_t> function_start) {
  const auto call = code_map_.find_call(return_address);
  if (!call) return code_map_.find_rules(return_address - 1)->is_signal_frame;
  const auto entry = code_map_.find_call_target(*call);
  if (!entry || entry == function_start || call->kind == InstructionKind::kCallSlot) return true;
  const CodePath path = code_map_.find_path(*entry, address);
  return path.state || path.has_unknown_exit;
}

}  // namespace tgfs::unwind
