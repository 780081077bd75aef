#include "provider/unwind/caller_finder.h"

#include <dwarf.h>

#include <algorithm>

namespace tgfs::unwind {
namespace {

constexpr uint64_t kWordBytes = sizeof(uint64_t);
// A frame that needs its frame pointer may hold automatic arrays.
constexpr uint64_t kMaxDynamicFrameBytes = 256 << 20;
constexpr uint64_t kMaxSmallFrameBytes = 4096;
constexpr uint64_t kMaxUndescribedFrameBytes = 1 << 20;
constexpr uint64_t kMaxAlignmentBytes = 4096;
// For one stack.
constexpr size_t kMaxRejectedCount = 4096;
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
  if (file == nullptr || !rules.function_start) return std::nullopt;
  return file->load_bias + *rules.function_start;
}

}  // namespace

std::optional<Step> CallerFinder::find_caller(const Cursor& cursor, const LoadedFile* file,
                                              const FrameRules& rules) {
  if (const auto caller = find_exact_caller(cursor, file, rules)) return Step{*caller};
  // Rules that have their frame address fail only on memory that is unreadable.
  if (evaluate_value(rules.frame_address, {cursor.registers, stack_})) return std::nullopt;
  const auto height = rules.is_defined()
                          ? std::nullopt
                          : code_map_.find_return_height(cursor.registers[kProgramCounter].value_or(0));
  if (height >= 0) {
    // The slot is still checked: after a call that does not return, the trace enters the next function.
    if (auto step = try_slot(cursor, file, rules, cursor.get_stack_pointer() + *height, true)) return step;
  }
  return scan_stack(cursor, file, rules);
}

std::optional<Step> CallerFinder::find_caller_of_invalid_address(const Cursor& cursor) {
  const uint64_t slot = cursor.get_stack_pointer();
  const uint64_t return_address = stack_.read_value<uint64_t>(slot).value_or(0);
  const auto call = code_map_.find_call(return_address);
  if (!call) return scan_stack(cursor, nullptr, {});
  // No instruction has run since the call, so the other registers are the caller's.
  Cursor caller{cursor.registers, true};
  caller.registers[kProgramCounter] = return_address;
  caller.registers[kStackPointer] = slot + kWordBytes;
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
  if (!state || state->is_dynamic || !state->frame_pointer_height ||
      static_cast<uint64_t>(state->alignment_slack) > kMaxAlignmentBytes) {
    return std::nullopt;
  }
  std::vector<Cursor> callers;
  for (const uint64_t slot : list_return_slots(cursor, *function_start, *state)) {
    Registers registers = cursor.registers;
    registers[kFramePointer] = slot - *state->frame_pointer_height;
    if (const auto caller = apply_rules(registers, rules)) callers.push_back(*caller);
  }
  // The flag keeps a chain of aligned frames from taking exponential time.
  if (callers.size() > 1 && !std::exchange(is_comparing_callers_, true)) {
    std::erase_if(callers, [&](const Cursor& caller) {
      return judge_chain(caller, false, {}) == ChainVerdict::kInvalid;
    });
    is_comparing_callers_ = false;
  }
  return callers.size() == 1 ? std::optional(callers[0]) : std::nullopt;
}

// One slot within the alignment slack holds the return address. Returns those that fit best.
std::vector<uint64_t> CallerFinder::list_return_slots(const Cursor& cursor, uint64_t function_start,
                                                      const StackState& state) {
  const uint64_t lowest_slot = cursor.get_stack_pointer() + state.height;
  std::vector<uint64_t> slots;
  if (state.alignment_slack == 0) {
    if (is_return_address(stack_.read_value<uint64_t>(lowest_slot).value_or(0))) slots.push_back(lowest_slot);
    return slots;
  }
  Fit best_fit = Fit::kPossible;
  for (uint64_t slot = lowest_slot; slot <= lowest_slot + state.alignment_slack; slot += kWordBytes) {
    std::optional<uint64_t> start = function_start;
    const Fit fit = judge_call(cursor, slot, start);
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
    step = try_slot(cursor, file, rules, slot, false);
    return step || ++rejected_count_ >= kMaxRejectedCount;
  };
  // A frame pointer is rarely unknown unless the thread sleeps, so its arrays need not be in the snapshot.
  const bool may_have_arrays = needs_frame_pointer(cursor, rules);
  const uint64_t end = start + (may_have_arrays ? kMaxSmallFrameBytes : kMaxUndescribedFrameBytes);
  for (uint64_t slot = start; slot < end; slot += kWordBytes) {
    const auto value = stack_.read_value<uint64_t>(slot);
    if (!value || (code_map_.is_code(*value - 1) && visit_slot(slot))) return step;
  }
  if (may_have_arrays) code_map_.visit_code_pointers(end, kMaxDynamicFrameBytes, visit_slot);
  return step;
}

std::optional<Step> CallerFinder::try_slot(const Cursor& cursor, const LoadedFile* file,
                                           const FrameRules& rules, uint64_t slot, bool is_return_slot) {
  const auto known_start = get_function_start(file, rules);
  auto function_start = known_start;
  const Fit fit = judge_call(cursor, slot, function_start);
  if (fit == Fit::kImpossible) return std::nullopt;
  const bool is_guess = fit == Fit::kPossible && !is_return_slot;

  const uint64_t return_address = stack_.read_value<uint64_t>(slot).value_or(0);
  std::optional<Cursor> caller = make_caller_at(cursor, slot, return_address);
  if (needs_frame_pointer(cursor, rules)) {
    Registers registers = cursor.registers;
    registers[kFramePointer] = slot - kReturnAddressOffset;
    caller = apply_rules(registers, rules);
    if (!caller || caller->registers[kProgramCounter] != return_address) return std::nullopt;
  }
  const ChainVerdict verdict = judge_chain(*caller, is_guess, known_start);
  if (verdict == ChainVerdict::kInvalid) return std::nullopt;
  if (verdict == ChainVerdict::kUnverified && is_guess) {
    // Generated code that keeps a frame pointer offers a better candidate.
    const uint64_t frame_slot = cursor.registers[kFramePointer].value_or(0) + kReturnAddressOffset;
    if (frame_slot > slot && frame_slot - slot < kMaxUndescribedFrameBytes &&
        judge_call(cursor, frame_slot, function_start = known_start) != Fit::kImpossible) {
      return std::nullopt;
    }
  }
  return Step{*caller, fit != Fit::kProven && !is_return_slot,
              fit == Fit::kPossible ? std::nullopt : function_start};
}

// The frame may have changed every callee-saved register, so the caller's are unknown.
Cursor CallerFinder::make_caller_at(const Cursor& cursor, uint64_t slot, uint64_t return_address) {
  Cursor caller{.is_return_address = true};
  caller.registers[kProgramCounter] = return_address;
  caller.registers[kStackPointer] = slot + kWordBytes;
  if (cursor.registers[kFramePointer] == slot - kReturnAddressOffset) {
    caller.registers[kFramePointer] = stack_.read_value<uint64_t>(slot - kReturnAddressOffset);
  }
  return caller;
}

// Judges the value at `slot` as the return address of `callee`. Sets `function_start` if it is empty and the
// call shows it.
CallerFinder::Fit CallerFinder::judge_call(const Cursor& callee, uint64_t slot,
                                           std::optional<uint64_t>& function_start) {
  const uint64_t return_address = stack_.read_value<uint64_t>(slot).value_or(0);
  if (!code_map_.is_code(return_address - 1)) return Fit::kImpossible;
  const auto call = code_map_.find_call(return_address);
  if (!call)
    return code_map_.find_rules(return_address - 1)->is_signal_frame ? Fit::kPossible : Fit::kImpossible;
  const uint64_t address = callee.get_address();
  // A PLT entry may be the callee itself.
  auto entry = call->kind == InstructionKind::kCall && address - call->value < kMaxInstructionBytes
                   ? std::optional<uint64_t>(call->value)
                   : code_map_.find_call_target(*call);
  if (!entry) return Fit::kPossible;

  const CodePath path = code_map_.find_path(*entry, address);
  if (!path.state) {
    if (entry == function_start) return Fit::kReachable;  // For example, an exception handler.
    // A function pointer in a variable may have changed since the call.
    return path.has_unknown_exit || call->kind == InstructionKind::kCallSlot ? Fit::kPossible
                                                                             : Fit::kImpossible;
  }
  const StackState& state = *path.state;
  const uint64_t excess = slot - callee.get_stack_pointer() - state.height;
  if (!state.is_dynamic && excess > static_cast<uint64_t>(state.alignment_slack)) return Fit::kImpossible;
  if (!function_start) function_start = state.function_start;
  return state.is_dynamic || state.alignment_slack > 0 ? Fit::kReachable : Fit::kProven;
}

// A stale return address may fit its callee, but its own callers have been overwritten further up.
CallerFinder::ChainVerdict CallerFinder::judge_chain(Cursor cursor, bool is_computed_call,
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
