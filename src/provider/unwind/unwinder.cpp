#include "provider/unwind/unwinder.h"

#include <algorithm>
#include <deque>

namespace tgfs::unwind {
namespace {

// Ends a cycle through signal frames in a corrupt stack.
constexpr size_t kMaxStepCount = size_t{1} << 21;

// Takes frames innermost first, and keeps kMaxFrameCount / 2 at each end.
class FrameCollector {
 public:
  void add_frame(Frame frame) {
    if (inner_frames_.size() < kMaxFrameCount / 2) return inner_frames_.push_back(std::move(frame));
    outer_frames_.push_back(std::move(frame));
    if (outer_frames_.size() <= kMaxFrameCount / 2) return;
    outer_frames_.pop_front();
    has_omitted_frames_ = true;
  }

  Stack build_stack(bool is_complete) const {
    Stack stack{{outer_frames_.rbegin(), outer_frames_.rend()}, is_complete};
    if (has_omitted_frames_) stack.frames.push_back({.text = "[omitted frames]"});
    stack.frames.insert(stack.frames.end(), inner_frames_.rbegin(), inner_frames_.rend());
    return stack;
  }

 private:
  std::vector<Frame> inner_frames_;
  std::deque<Frame> outer_frames_;
  bool has_omitted_frames_ = false;
};

// Assembly code without call frame information, such as the end of glibc's `clone`, often has no frame
// either. Returns its caller's registers if the top of the stack is a code address.
std::optional<Registers> unwind_frameless_function(Registers registers, Memory& memory, CodeMap& code_map) {
  const uint64_t stack_pointer = registers[kRsp].value_or(0);
  registers[kRip] = memory.read_value<uint64_t>(stack_pointer);
  if (!registers[kRip] || !code_map.find_code(*registers[kRip])) return std::nullopt;
  registers[kRsp] = stack_pointer + sizeof(uint64_t);
  return registers;
}

}  // namespace

Stack unwind_stack(Registers registers, Memory& memory, CodeMap& code_map, const UnwindOptions& options) {
  FrameCollector collector;
  bool is_return_address = false;
  for (size_t step = 0; step < kMaxStepCount && registers[kRip]; ++step) {
    // A return address may be the first instruction of the next line or function; the call precedes it.
    const uint64_t address = *registers[kRip] - (is_return_address ? 1 : 0);
    const auto location = code_map.find_code(address);
    if (!location) break;
    const FrameRules& rules = *location->rules;
    Registers caller = compute_caller_registers(rules, registers, memory);
    if (step == 0 && location->file && rules.is_assumed) {
      caller = unwind_frameless_function(registers, memory, code_map).value_or(caller);
    }
    Frame frame{.stack_pointer = registers[kRsp].value_or(0), .frame_address = caller[kRsp].value_or(0)};
    if (options.keeps_registers) frame.registers = std::make_shared<const Registers>(registers);
    if (!location->file || rules.is_signal_frame) {
      frame.text = location->file ? "[signal frame]" : "[anonymous]";
    } else {
      frame.file = location->file;
      frame.address = address - frame.file->load_bias;
      frame.function_start = rules.function_start;
    }
    collector.add_frame(std::move(frame));
    if (rules.is_outermost) return collector.build_stack(true);

    is_return_address = !rules.is_signal_frame;
    // Only a signal frame can switch stacks. The innermost function may have popped its return address
    // (vfork).
    if (is_return_address && step > 0 && caller[kRsp] <= registers[kRsp]) break;
    registers = caller;
  }
  return collector.build_stack(false);
}

}  // namespace tgfs::unwind
