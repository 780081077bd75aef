// The steps of CallerFinder for a return address that a call has left in a register.
#include <algorithm>

#include "provider/unwind/caller_finder.h"

namespace tgfs::unwind {
namespace {

constexpr uint64_t kMaxLeafCallerFrameBytes = 256 << 10;

}  // namespace

// For the innermost frame, if it has no call frame information.
std::optional<Step> CallerFinder::try_link_register(const Cursor& cursor,
                                                    const std::optional<ReturnLocation>& location) {
  const uint64_t stack_pointer = cursor.get_stack_pointer();
  if (!cursor.registers[kReturnAddressColumn]) {
    if (!location) return std::nullopt;
    return find_caller_of_leaf(cursor, std::nullopt, stack_pointer + location->caller_stack_offset);
  }
  // The register is stale if the function has made a call since its entry. Then the code does not lead here.
  const uint64_t return_address = cursor.get_link_address();
  CallVerdict verdict;
  const auto state = evaluate_call_path(cursor, return_address, verdict);
  if (verdict.fit == Fit::kImpossible) return std::nullopt;
  const bool is_proven = verdict.fit == Fit::kProven || location;
  const auto caller =
      !is_proven
          ? search_caller_frame(return_address, stack_pointer, cursor.registers[kFramePointer])
          : Cursor::make_caller(return_address,
                                stack_pointer + (location ? location->caller_stack_offset : state->height));
  if (!caller || evaluate_chain(*caller, false, {}) == ChainVerdict::kInvalid) return std::nullopt;
  return Step{*caller, !is_proven, verdict.function_start};
}

// /proc does not show the link register of a sleeping thread, so nothing points to the leaf's caller. But
// that caller's own return address is in its frame, which starts at `frame_address`, and the call before
// that address names it.
std::optional<Step> CallerFinder::find_caller_of_leaf(const Cursor& leaf, std::optional<uint64_t> leaf_start,
                                                      uint64_t frame_address) {
  std::optional<Step> skipping_step;
  uint64_t end = frame_address + kMaxLeafCallerFrameBytes;
  for (uint64_t slot = frame_address; slot < end && rejected_count_ < kMaxRejectedCount;
       slot += sizeof(slot)) {
    if (!stack_.read_value<uint64_t>(slot)) break;
    const uint64_t return_address = stack_.read_return_address(slot);
    if (!code_map_.is_code(return_address - 1) || !is_return_address(return_address)) continue;
    ++rejected_count_;
    const auto call = code_map_.find_call(return_address);
    const auto entry = call ? code_map_.find_call_target(*call) : std::nullopt;
    if (auto step = entry ? try_calls_of(*entry, leaf, leaf_start, frame_address, slot) : std::nullopt)
      return step;
    if (skipping_step || (entry && !code_map_.find_path(*entry, leaf.get_address()).has_unknown_exit))
      continue;
    // The leaf's caller may have been called through a pointer. The value may also be stale, so the search
    // goes on up to the frame that it would return to.
    const auto frame_pointer = stack_.read_value<uint64_t>(slot - kReturnAddressOffset);
    if (const auto caller = search_caller_frame(return_address, slot + sizeof(slot), frame_pointer)) {
      skipping_step = Step{.caller = *caller, .is_inferred = true, .skips_frame = true};
      end = caller->get_stack_pointer();
    }
  }
  return skipping_step;
}

// Returns the step to a call of `leaf` in the function at `entry`, whose own return address is at `slot`.
std::optional<Step> CallerFinder::try_calls_of(uint64_t entry, const Cursor& leaf,
                                               std::optional<uint64_t> leaf_start, uint64_t frame_address,
                                               uint64_t slot) {
  std::optional<Step> step;
  Fit best_fit = Fit::kPossible;
  for (const uint64_t return_address : code_map_.list_calls(entry)) {
    CallVerdict verdict{.function_start = leaf_start};
    evaluate_call_path(leaf, return_address, verdict);
    if (verdict.fit < best_fit) continue;
    const Cursor caller = Cursor::make_caller(return_address, frame_address);
    const auto is_slot_proven = check_return_slot(caller, slot);
    if (!is_slot_proven) continue;
    if (step && verdict.fit == best_fit) {
      step->is_inferred = true;  // The function is known, but not which of its calls is active.
    } else {
      step = Step{caller, verdict.fit != Fit::kProven || !*is_slot_proven,
                  leaf_start ? std::nullopt : verdict.function_start};
      best_fit = verdict.fit;
    }
  }
  return step;
}

// Returns nothing if the frame cannot have its return address at `slot`, and otherwise whether that is
// proven.
std::optional<bool> CallerFinder::check_return_slot(const Cursor& cursor, uint64_t slot) {
  const LoadedFilePointer file = code_map_.find_file(cursor.get_address());
  const auto rules = code_map_.find_rules(file, cursor.get_address());
  if (const auto caller = find_exact_caller(cursor, file.get(), *rules)) {
    const bool fits = caller->registers[kProgramCounter] == stack_.read_return_address(slot) &&
                      slot < caller->get_stack_pointer() &&
                      evaluate_chain(*caller, false, {}) != ChainVerdict::kInvalid;
    return fits ? std::optional(true) : std::nullopt;
  }
  const auto step = try_slot(cursor, file.get(), *rules, slot, std::nullopt);
  return step ? std::optional(!step->is_inferred) : std::nullopt;
}

// A function may save its return address anywhere in its frame, so the slot does not give the caller's stack
// pointer. Returns the frame for `return_address` that contains the frame record at `frame_pointer`, or else
// the lowest one, whose own callers fit.
std::optional<Cursor> CallerFinder::search_caller_frame(uint64_t return_address, uint64_t min_stack_pointer,
                                                        std::optional<uint64_t> frame_pointer) {
  const uint64_t start = (min_stack_pointer + kStackAlignment - 1) / kStackAlignment * kStackAlignment;
  const uint64_t record = frame_pointer.value_or(0);
  if (record >= start && record - start < kMaxLeafCallerFrameBytes) {
    const LoadedFilePointer file = code_map_.find_file(return_address - 1);
    const auto rules = code_map_.find_rules(file, return_address - 1);
    const uint64_t next_address = stack_.read_return_address(record + kReturnAddressOffset);
    const uint64_t top = record - record % kStackAlignment;
    for (uint64_t offset = 0; offset <= std::min(kMaxSmallFrameBytes, top - start);
         offset += kStackAlignment) {
      const Cursor caller = Cursor::make_caller(return_address, top - offset);
      const auto next = find_exact_caller(caller, file.get(), *rules);
      if (next && next->get_stack_pointer() > record && next->registers[kProgramCounter] == next_address &&
          evaluate_chain(*next, false, {}) != ChainVerdict::kInvalid) {
        return caller;
      }
    }
  }
  for (uint64_t offset = 0; offset <= kMaxSmallFrameBytes; offset += kStackAlignment) {
    const Cursor caller = Cursor::make_caller(return_address, start + offset);
    if (evaluate_chain(caller, true, {}) == ChainVerdict::kValid) return caller;
  }
  return std::nullopt;
}

}  // namespace tgfs::unwind
