#include "provider/unwind/unwinder.h"

#include <algorithm>

#include "base/common/stack_formats.h"
#include "provider/unwind/caller_finder.h"

namespace tgfs::unwind {
namespace {

constexpr size_t kMaxStepCount = size_t{1} << 21;
// A step to a lower address is a switch of stacks, or a cycle in a corrupt stack.
constexpr size_t kMaxStackSwitchCount = 64;
constexpr size_t kFramesPerReservation = 512;

// Takes frames innermost first, and keeps kMaxFrameCount / 2 at each end.
class FrameCollector {
 public:
  FrameCollector() { frames_.reserve(64); }

  void add_frame(Frame&& frame) {
    if (frames_.size() < kMaxFrameCount) return frames_.push_back(std::move(frame));
    frames_[kHalfCount + omitted_count_++ % kHalfCount] = std::move(frame);  // The outer half is a ring.
  }

  Stack build_stack(bool is_complete) && {
    if (omitted_count_ > 0) {
      const auto middle = frames_.begin() + kHalfCount;
      std::rotate(middle, middle + static_cast<ptrdiff_t>(omitted_count_ % kHalfCount), frames_.end());
      frames_.insert(middle, {.text = "[omitted frames]"});
    }
    std::ranges::reverse(frames_);
    return {std::move(frames_), is_complete};
  }

 private:
  static constexpr size_t kHalfCount = kMaxFrameCount / 2;

  std::vector<Frame> frames_;
  size_t omitted_count_ = 0;
};

class Unwinder {
 public:
  Unwinder(Memory& memory, CodeMap& code_map, const UnwindOptions& options)
      : memory_(memory), code_map_(code_map), options_(options), finder_(memory, code_map) {}

  Stack unwind_stack(Cursor cursor) && {
    bool has_inferred_link_register = false;
    for (size_t index = 0; index < kMaxStepCount && cursor.registers[kProgramCounter]; ++index) {
      if (!reserve_frames(index)) break;
      auto region = code_map_.find_region(cursor.get_address());
      if (region && region->file && add_compiled_frame(cursor, region->file)) continue;
      const auto step = add_frame(cursor, region);
      if (!step || !accept_stack_switch(cursor, step->caller)) break;
      if (step->is_inferred && !std::exchange(has_inferred_frames_, true)) {
        collector_.add_frame({.text = std::string(kInferredCallersFrame)});
      }
      if (step->skips_frame) collector_.add_frame({.text = "[unknown function]"});
      if (index == 0)
        has_inferred_link_register = step->is_inferred && !cursor.registers[kReturnAddressColumn];
      cursor = step->caller;
    }
    Stack stack = std::move(collector_).build_stack(is_complete_);
    stack.has_inferred_link_register = has_inferred_link_register;
    return stack;
  }

 private:
  // A vector that grows holds its frames twice.
  bool reserve_frames(size_t count) const {
    return count == 0 || count % kFramesPerReservation != 0 || count > kMaxFrameCount ||
           !options_.reserve_bytes ||
           options_.reserve_bytes(2 * (count + kFramesPerReservation) * sizeof(Frame));
  }

  // A shortcut for `add_frame` and its step. Moves `cursor` and `file` only if it returns true.
  bool add_compiled_frame(Cursor& cursor, LoadedFilePointer& file) {
    // Only a caller's cursor is sure to have no register that the step must clear.
    if (options_.keeps_registers || !cursor.is_return_address) return false;
    const CompiledFrame* frame = code_map_.find_compiled_frame(file, cursor.get_address());
    const uint64_t address = cursor.get_address() - file->load_bias;
    const uint64_t stack_pointer = cursor.get_stack_pointer();
    if (frame == nullptr || !frame->rules.apply(cursor.registers, memory_)) return false;
    collector_.add_frame({.file = std::move(file),
                          .address = address,
                          .function_start = frame->function_start,
                          .stack_pointer = stack_pointer,
                          .frame_address = cursor.get_stack_pointer()});
    return true;
  }

  // Returns the step to the frame's caller.
  std::optional<Step> add_frame(Cursor& cursor, std::optional<CodeRegion>& region) {
    if (!region) {
      if (cursor.is_return_address) return std::nullopt;
      collector_.add_frame({.text = "[invalid address]", .stack_pointer = cursor.get_stack_pointer()});
      return finder_.find_caller_of_invalid_address(cursor);
    }
    const LoadedFilePointer& file = region->file;
    auto rules = code_map_.find_rules(file, cursor.get_address());
    // During rt_sigreturn, the program counter is past the trampoline's last instruction.
    if (file && !cursor.is_return_address && !rules->is_defined() &&
        code_map_.find_rules(file, cursor.get_address() - 1)->is_signal_frame) {
      cursor.is_return_address = true;
      rules = code_map_.find_rules(file, cursor.get_address());
    }
    is_complete_ = rules->is_outermost;
    if (file && cursor.is_return_address &&
        (!rules->is_defined() || rules->function_end == cursor.get_address() + 1 - file->load_bias) &&
        code_map_.is_entry_trampoline(cursor.get_address() + 1)) {
      cursor.is_return_address = false;
      rules = code_map_.find_rules(file, cursor.get_address());
      is_complete_ = true;
    }
    const auto step = is_complete_ ? std::nullopt : finder_.find_caller(cursor, file.get(), *rules);

    Frame frame{.stack_pointer = cursor.get_stack_pointer(),
                .frame_address = step && !step->skips_frame ? step->caller.get_stack_pointer() : 0};
    if (options_.keeps_registers) {
      Registers registers = cursor.registers;
      // A sleeping thread does not show its frame pointer, which clang uses as the base of variables.
      if (!registers[kFramePointer] && frame.frame_address != 0 && rules->compiled &&
          rules->compiled->base_register == kFramePointer) {
        frame.derived_frame_pointer = frame.frame_address - rules->compiled->base_offset;
        if (!step->is_inferred) registers[kFramePointer] = frame.derived_frame_pointer;
      }
      frame.registers = std::make_shared<const Registers>(registers);
    }
    if (!file || rules->is_signal_frame) {
      frame.text = file ? "[signal frame]" : std::move(region->label);
      if (frame.text == kGeneratedCodeFrame) {
        if (auto name = code_map_.find_generated_function(cursor.get_address()).name; !name.empty())
          frame.text = std::move(name);
      }
    } else {
      frame.address = cursor.get_address() - file->load_bias;
      frame.function_start = rules->function_start;
      // A jump to a lower address has left the function that was called.
      if (step && step->function_start && *step->function_start <= cursor.get_address())
        frame.function_start = *step->function_start - file->load_bias;
      frame.file = std::move(region->file);
    }
    collector_.add_frame(std::move(frame));
    return step;
  }

  bool accept_stack_switch(const Cursor& cursor, const Cursor& caller) {
    if (caller.get_stack_pointer() > cursor.get_stack_pointer()) return true;
    // A function that has made no call needs no frame.
    if (kHasLinkRegister && !cursor.is_return_address && caller.is_return_address &&
        caller.get_stack_pointer() == cursor.get_stack_pointer()) {
      return true;
    }
    const std::pair frame(caller.get_stack_pointer(), caller.get_address());
    if (switches_.size() == kMaxStackSwitchCount || std::ranges::find(switches_, frame) != switches_.end())
      return false;
    switches_.push_back(frame);
    return !caller.is_return_address || code_map_.find_call(caller.get_address() + 1);
  }

  Memory& memory_;
  CodeMap& code_map_;
  const UnwindOptions& options_;
  CallerFinder finder_;
  FrameCollector collector_;
  std::vector<std::pair<uint64_t, uint64_t>> switches_;
  bool has_inferred_frames_ = false;
  bool is_complete_ = false;
};

}  // namespace

Stack unwind_stack(const Registers& registers, Memory& memory, CodeMap& code_map,
                   const UnwindOptions& options) {
  return Unwinder(memory, code_map, options).unwind_stack({registers});
}

}  // namespace tgfs::unwind
