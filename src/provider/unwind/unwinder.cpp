#include "provider/unwind/unwinder.h"

#include <algorithm>
#include <deque>

#include "base/common/text.h"

namespace tgfs::unwind {
namespace {

// Ends a cycle through signal frames in a corrupt stack.
constexpr size_t kMaxStepCount = size_t{1} << 21;

std::shared_ptr<const CodeLocation> make_placeholder_location(std::string name) {
  return std::make_shared<const CodeLocation>(CodeLocation{std::move(name), make_frame_pointer_rules()});
}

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
    if (has_omitted_frames_)
      stack.frames.push_back({.location = make_placeholder_location("[omitted frames]")});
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

Stack unwind_stack(Registers registers, Memory& memory, CodeMap& code_map) {
  FrameCollector collector;
  bool is_return_address = false;
  for (size_t step = 0; step < kMaxStepCount && registers[kRip]; ++step) {
    // A return address may be the first instruction of the next line or function; the call precedes it.
    const auto code = code_map.find_code(*registers[kRip] - (is_return_address ? 1 : 0));
    if (!code) break;
    const auto location = code->module ? code->module->find_location(code->file_offset)
                                       : make_placeholder_location("[anonymous]");
    collector.add_frame({*code, location});
    if (location->rules.is_outermost) return collector.build_stack(true);

    Registers caller = compute_caller_registers(location->rules, registers, memory);
    if (step == 0 && code->module && location->rules.is_assumed) {
      caller = unwind_frameless_function(registers, memory, code_map).value_or(caller);
    }
    is_return_address = !location->rules.is_signal_frame;
    // Only a signal frame can switch stacks. The innermost function may have popped its return address
    // (vfork).
    if (is_return_address && step > 0 && caller[kRsp] <= registers[kRsp]) break;
    registers = caller;
  }
  return collector.build_stack(false);
}

std::string format_stack(const Stack& stack, FrameStyle style, std::string_view indent) {
  std::string text;
  const auto append_line = [&](std::string_view line) {
    text.append(indent).append(escape_control_characters(line)).push_back('\n');
  };
  if (!stack.is_complete) append_line("[truncated]");
  for (const Frame& frame : stack.frames) {
    if (style == FrameStyle::kSource && frame.code.module) {
      for (const auto& line : frame.code.module->find_source_frames(frame.code.file_offset))
        append_line(line);
    } else {
      append_line(frame.location->function_name);
    }
  }
  return text;
}

}  // namespace tgfs::unwind
