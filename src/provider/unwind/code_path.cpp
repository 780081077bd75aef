#include "provider/unwind/code_path.h"

#include <algorithm>
#include <map>
#include <utility>

namespace tgfs::unwind {
namespace {

// About 500 KB of code, which takes some tens of milliseconds.
constexpr size_t kMaxInstructionCount = 100'000;
// Lower, because the result is not cached for generated code.
constexpr size_t kMaxForwardInstructionCount = 10'000;
constexpr uint64_t kFunctionAlignment = 16;

void apply_stack_effect(const Instruction& instruction, StackState& state) {
  switch (instruction.kind) {
    case InstructionKind::kGrowStack:
      state.height += instruction.value;
      break;
    case InstructionKind::kAlignStack:
      state.alignment_slack += instruction.value;
      break;
    case InstructionKind::kSetFramePointer:
      if (state.frame_pointer_height || state.is_dynamic) break;
      // GCC's prologue that aligns the stack first then pushes a copy of the return address.
      if (state.alignment_slack > 0) state = {kReturnAddressOffset, 0, {}, false, 0, state.function_start};
      state.frame_pointer_height = state.height - instruction.value;
      break;
    case InstructionKind::kRestoreStack:
      state.is_dynamic = !state.frame_pointer_height;
      state.height = state.frame_pointer_height.value_or(0) - instruction.value;
      state.alignment_slack = 0;
      break;
    case InstructionKind::kSetStackLimit:
      state.limit_height = state.height - instruction.value;
      break;
    case InstructionKind::kTestStackLimit:
      state.is_dynamic |= state.limit_height == 0;
      state.height = state.limit_height;
      break;
    case InstructionKind::kAlignToStackLimit:
      state.is_dynamic |= state.limit_height == 0;
      state.height = std::exchange(state.limit_height, 0);
      state.alignment_slack += instruction.value;
      break;
    case InstructionKind::kSetStack:
      state.is_dynamic = true;
      break;
    default:
      break;
  }
}

// A function that has saved the link register may use it for other values, and spill those too.
void apply_link_effect(const Instruction& instruction, StackState& state) {
  if (state.is_dynamic || state.alignment_slack > 0) return;
  if (instruction.link_store_offset && !state.return_address_height)
    state.return_address_height = state.height - *instruction.link_store_offset;
  if (!instruction.link_load_offset) return;
  const int64_t height = state.height - *instruction.link_load_offset;
  if (state.return_address_height == height) {
    state.return_address_height.reset();
  } else {
    state.loaded_link_height = height;
  }
}

// `state` is that at a return, with heights from the start of the trace.
std::optional<ReturnLocation> get_return_location(const StackState& state) {
  if (state.is_dynamic || state.alignment_slack != 0) return std::nullopt;
  ReturnLocation location{static_cast<int64_t>(kCallStackBytes) - state.height};
  if (!kHasLinkRegister) location.slot_offset = -state.height;
  if (state.loaded_link_height) location.slot_offset = -*state.loaded_link_height;
  return location;
}

class PathTracer {
 public:
  PathTracer(Memory& code, uint64_t entry, std::optional<uint64_t> function_end, size_t max_count)
      : code_(code), entry_(entry), function_end_(function_end), max_instruction_count_(max_count) {}

  CodePath find_path(uint64_t goal) {
    follow_paths(entry_, {.function_start = entry_});
    if (table_state_ && function_end_ && find_visit(goal) == nullptr) follow_table_targets();
    const Visit* visit = find_visit(goal);
    // An unfinished trace may have missed the path that changes the height.
    if (visit == nullptr || is_exhausted()) return {std::nullopt, has_unknown_exit_ || is_exhausted()};
    return {visit->state, has_unknown_exit_};
  }

  std::optional<ReturnLocation> find_return_location() {
    follow_paths(entry_, {});
    const bool is_consistent =
        std::ranges::adjacent_find(return_locations_, std::not_equal_to()) == return_locations_.end();
    return return_locations_.empty() || is_exhausted() || !is_consistent ? std::nullopt
                                                                         : return_locations_[0];
  }

  std::vector<uint64_t> list_calls() && {
    follow_paths(entry_, {});
    if (table_state_ && function_end_) follow_table_targets();
    std::ranges::sort(return_addresses_);
    return_addresses_.erase(std::unique(return_addresses_.begin(), return_addresses_.end()),
                            return_addresses_.end());
    return std::move(return_addresses_);
  }

 private:
  struct Visit {
    StackState state;
    uint64_t end = 0;
  };

  bool is_exhausted() const { return visits_.size() >= max_instruction_count_; }

  const Visit* find_visit(uint64_t address) const {
    auto found = visits_.upper_bound(address);
    return found != visits_.begin() && address < (--found)->second.end ? &found->second : nullptr;
  }

  // The targets of a jump table are unknown, but they are among the instructions that no other path reaches.
  void follow_table_targets() {
    is_guessing_targets_ = true;
    const StackState state = *table_state_;
    for (uint64_t address = entry_; address < *function_end_ && !is_exhausted();) {
      if (find_visit(address) == nullptr) follow_paths(address, state);
      const Visit* visit = find_visit(address);
      if (visit == nullptr) return;
      address = visit->end;
    }
  }

  void follow_paths(uint64_t start, const StackState& start_state) {
    pending_ = {{start, start_state}};
    while (!pending_.empty() && !is_exhausted()) {
      auto [address, state] = pending_.back();
      pending_.pop_back();
      follow_block(address, state);
    }
  }

  // Returns whether the instruction at `address` must be followed with `state`.
  bool merge_state(uint64_t address, StackState& state) {
    const auto [position, is_new] = visits_.try_emplace(address, Visit{state, address});
    StackState& known = position->second.state;
    if (is_new) return true;
    // A guessed target may be padding, which falls into a block of another height.
    if (known.is_dynamic || (!state.is_dynamic && (state.height == known.height || is_guessing_targets_))) {
      return false;
    }
    known.is_dynamic = true;
    state = known;
    return true;
  }

  void follow_block(uint64_t address, StackState state) {
    for (bool is_probe_loop = false; !is_exhausted() && merge_state(address, state);) {
      std::array<uint8_t, kMaxInstructionBytes> bytes{};
      const size_t size = code_.read_bytes(address, std::as_writable_bytes(std::span(bytes)));
      const auto instruction = decode_instruction(std::span(bytes).first(size), address);
      has_unknown_exit_ |= !instruction;
      if (!instruction) return;
      // A function saves the link register before it calls, so this guessed target is an exception handler.
      if (is_guessing_targets_ && instruction->is_call() && !state.return_address_height)
        state.is_dynamic = visits_[address].state.is_dynamic = true;
      visits_[address].end = address + instruction->size;
      address += instruction->size;
      apply_stack_effect(*instruction, state);
      apply_link_effect(*instruction, state);
      if (instruction->is_call()) return_addresses_.push_back(address);
      if (!is_probe_loop && !follow_transfer(*instruction, state)) return;
      is_probe_loop = instruction->kind == InstructionKind::kTestStackLimit && !state.is_dynamic;
      // After a call that does not return. But the call frame information of `clone` ends before its system
      // call.
      if (address == function_end_ &&
          code_.read_value<std::decay_t<decltype(arch::kSystemCallCode)>>(address) != arch::kSystemCallCode)
        return;
    }
  }

  // Returns whether the next instruction can follow.
  bool follow_transfer(const Instruction& instruction, StackState state) {
    const auto target = static_cast<uint64_t>(instruction.value);
    switch (instruction.kind) {
      case InstructionKind::kJump:
        if (state.height == 0 && target % kFunctionAlignment == 0) state.function_start = target;
        [[fallthrough]];
      case InstructionKind::kBranch:
        pending_.emplace_back(target, state);
        return instruction.kind == InstructionKind::kBranch;
      case InstructionKind::kJumpIndirect:
        if (!table_state_ || state.is_dynamic || state.height > table_state_->height) table_state_ = state;
        [[fallthrough]];
      case InstructionKind::kJumpSlot:
        has_unknown_exit_ = true;
        return false;
      case InstructionKind::kReturn:
        return_locations_.push_back(get_return_location(state));
        return false;
      default:
        return instruction.kind != InstructionKind::kTrap;
    }
  }

  Memory& code_;
  const uint64_t entry_;
  const std::optional<uint64_t> function_end_;
  const size_t max_instruction_count_;
  std::map<uint64_t, Visit> visits_;
  std::vector<std::pair<uint64_t, StackState>> pending_;
  std::vector<std::optional<ReturnLocation>> return_locations_;
  std::vector<uint64_t> return_addresses_;
  std::optional<StackState> table_state_;
  bool is_guessing_targets_ = false;
  bool has_unknown_exit_ = false;
};

}  // namespace

CodePath trace_code_path(Memory& code, uint64_t entry, std::optional<uint64_t> function_end, uint64_t goal) {
  return PathTracer(code, entry, function_end, kMaxInstructionCount).find_path(goal);
}

std::optional<ReturnLocation> trace_to_return(Memory& code, uint64_t address) {
  return PathTracer(code, address, std::nullopt, kMaxForwardInstructionCount).find_return_location();
}

std::vector<uint64_t> trace_calls(Memory& code, uint64_t entry, std::optional<uint64_t> function_end) {
  return PathTracer(code, entry, function_end, kMaxInstructionCount).list_calls();
}

}  // namespace tgfs::unwind
