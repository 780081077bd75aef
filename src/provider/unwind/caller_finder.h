// One step of unwinding, from a frame to its caller.
#pragma once

#include "provider/unwind/code_map.h"

namespace tgfs::unwind {

struct Cursor {
  Registers registers;
  // False in the innermost frame, and in a frame that a signal has interrupted.
  bool is_return_address = false;

  // A return address may be the first instruction of the next line or function; the call precedes it.
  uint64_t get_address() const {
    return registers[kProgramCounter].value_or(0) - (is_return_address ? 1 : 0);
  }
  uint64_t get_stack_pointer() const { return registers[kStackPointer].value_or(0); }
  // Returns 0 if the link register is unknown.
  uint64_t get_link_address() const { return strip_signature(registers[kReturnAddressColumn].value_or(0)); }

  static Cursor make_caller(uint64_t return_address, uint64_t stack_pointer) {
    Cursor caller{.is_return_address = true};
    caller.registers[kProgramCounter] = return_address;
    caller.registers[kStackPointer] = stack_pointer;
    return caller;
  }
};

struct Step {
  Cursor caller;
  bool is_inferred = false;                // The caller is plausible, but not proven.
  std::optional<uint64_t> function_start;  // Run-time. Only for code without call frame information.
  bool skips_frame = false;  // `caller` is the caller of a function that could not be identified.
};

// Uses, in this order: call frame information; the function's machine code, for a frame pointer that is
// unknown; and a scan of the stack for a return address that fits the code and whose own callers do.
class CallerFinder {
 public:
  CallerFinder(Memory& stack, CodeMap& code_map) : stack_(stack), code_map_(code_map) {}

  // `file` may be null. Returns nothing if no caller was found.
  std::optional<Step> find_caller(const Cursor& cursor, const LoadedFile* file, const FrameRules& rules);
  // For a program counter outside executable memory.
  std::optional<Step> find_caller_of_invalid_address(const Cursor& cursor);

 private:
  // How well a return address fits the frame below it.
  enum class Fit : uint8_t { kImpossible, kPossible, kReachable, kProven };
  enum class ChainVerdict : uint8_t { kInvalid, kUnverified, kValid };
  struct CallVerdict {
    Fit fit = Fit::kImpossible;
    std::optional<uint64_t> function_start;  // Of the callee.
    std::optional<uint64_t> frame_address;   // The caller's stack pointer.
  };

  static constexpr uint64_t kMaxSmallFrameBytes = 4096;
  static constexpr size_t kMaxRejectedCount = 4096;  // For one stack.

  std::optional<Cursor> apply_rules(Registers registers, const FrameRules& rules);
  std::optional<Cursor> find_exact_caller(const Cursor& cursor, const LoadedFile* file,
                                          const FrameRules& rules);
  std::vector<uint64_t> list_return_slots(const Cursor& cursor, uint64_t function_start,
                                          const StackState& state);
  bool is_return_address(uint64_t address);
  std::optional<Step> scan_stack(const Cursor& cursor, const LoadedFile* file, const FrameRules& rules);
  std::optional<Step> try_slot(const Cursor& cursor, const LoadedFile* file, const FrameRules& rules,
                               uint64_t slot, const std::optional<ReturnLocation>& location);
  std::optional<Cursor> make_caller_at(const Cursor& cursor, uint64_t slot,
                                       std::optional<uint64_t> stack_pointer);
  CallVerdict evaluate_call(const Cursor& callee, uint64_t slot, std::optional<uint64_t> function_start);
  std::optional<StackState> evaluate_call_path(const Cursor& callee, uint64_t return_address,
                                               CallVerdict& verdict);
  ChainVerdict evaluate_chain(Cursor cursor, bool is_computed_call, std::optional<uint64_t> callee_start);
  bool can_call_reach(uint64_t return_address, uint64_t address, std::optional<uint64_t> function_start);

  // In link_register.cpp. Only an architecture with a link register uses these.
  std::optional<Step> try_link_register(const Cursor& cursor, const std::optional<ReturnLocation>& location);
  std::optional<Step> find_caller_of_leaf(const Cursor& leaf, std::optional<uint64_t> leaf_start,
                                          uint64_t frame_address);
  std::optional<Step> try_calls_of(uint64_t entry, const Cursor& leaf, std::optional<uint64_t> leaf_start,
                                   uint64_t frame_address, uint64_t slot);
  std::optional<bool> check_return_slot(const Cursor& cursor, uint64_t slot);
  std::optional<Cursor> search_caller_frame(uint64_t return_address, uint64_t min_stack_pointer,
                                            std::optional<uint64_t> frame_pointer);

  Memory& stack_;
  CodeMap& code_map_;
  size_t rejected_count_ = 0;
  bool is_comparing_callers_ = false;
};

}  // namespace tgfs::unwind
