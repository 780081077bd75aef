#include "provider/python/frames.h"

#include <algorithm>
#include <bit>
#include <map>

#include "provider/python/line_table.h"

namespace tgfs::python {
namespace {

constexpr size_t kMaxNameLength = 512;
constexpr size_t kMaxFileLength = 4096;
constexpr uint64_t kCodeUnitBytes = 2;
constexpr int64_t kMaxBytecodeBytes = int64_t{1} << 31;

class FrameWalker {
 public:
  explicit FrameWalker(ObjectReader& reader)
      : reader_(reader), layout_(reader.get_layout()), minor_version_(reader.get_minor_version()) {}

  // `cframes` has the _PyCFrame of each native evaluation frame, innermost first, in 3.11 and 3.12.
  std::optional<Stack> walk_frames(uint64_t innermost_frame, std::span<const uint64_t> cframes) {
    Stack stack;
    stack.frames.reserve(64);
    size_t step_count = 0;
    uint64_t checkpoint = 0;  // Brent's cycle detection.
    size_t located_count = 0;
    const auto set_native_stack_address = [&](uint64_t address) {
      for (; located_count < stack.frames.size(); ++located_count)
        stack.frames[located_count].native_stack_address = address;
    };
    for (uint64_t address = innermost_frame; address != 0 && !reader_.has_failed();) {
      if (address == checkpoint) reader_.set_failed();
      if (std::has_single_bit(++step_count)) checkpoint = address;
      stack.is_complete = stack.frames.size() < kMaxFrameCount && step_count <= 3 * kMaxFrameCount;
      if (!stack.is_complete) break;
      const uint64_t previous = reader_.read_word(address + layout_.frame_previous);
      const uint8_t owner =
          minor_version_ >= 11 ? reader_.read_value<uint8_t>(address + layout_.frame_owner) : 0;
      // From 3.12 on, each native evaluation frame holds one entry frame, which has no code of the program.
      const bool is_entry_frame = minor_version_ >= 12 && owner >= layout_.first_entry_owner;
      const bool is_generator = minor_version_ >= 11 && owner == layout_.generator_owner;
      if (is_entry_frame) {
        set_native_stack_address(address);
      } else if (auto frame = read_frame(address, is_generator)) {
        stack.frames.push_back(std::move(*frame));
      }
      // A generator that yields drops the link to its caller while it is still the current frame.
      if (previous == 0 && minor_version_ >= 12 && !is_entry_frame) reader_.set_failed();
      if (cframes.size() >= 2) {
        if (previous == reader_.read_word(cframes[1] + layout_.cframe_frame)) {
          set_native_stack_address(cframes[0]);
          cframes = cframes.subspan(1);
        } else if (is_entry_frame || (minor_version_ == 11 && !is_generator &&
                                      reader_.read_value<uint8_t>(address + layout_.frame_is_entry) != 0)) {
          reader_.set_failed();  // A frame that has returned: its caller is not where this evaluation began.
        }
      }
      address = previous;
    }
    if (stack.is_complete && !cframes.empty() && reader_.read_word(cframes[0] + layout_.cframe_frame) != 0)
      reader_.set_failed();
    if (reader_.take_failure()) return std::nullopt;
    std::reverse(stack.frames.begin(), stack.frames.end());
    return stack;
  }

 private:
  struct CodeDetails {
    std::shared_ptr<const Code> code;
    std::string line_table;
    std::map<int64_t, std::optional<int64_t>> lines;  // By instruction offset, for recursion.
  };

  CodeDetails& read_code(uint64_t address) {
    const auto [entry, is_new] = codes_.try_emplace(address);
    if (is_new) {
      entry->second.code = std::make_shared<const Code>(
          Code{address, reader_.read_string(reader_.read_word(address + layout_.code_name), kMaxNameLength),
               reader_.read_string(reader_.read_word(address + layout_.code_file), kMaxFileLength)});
      entry->second.line_table =
          reader_.read_bytes_object(reader_.read_word(address + layout_.code_line_table));
    }
    return entry->second;
  }

  int64_t read_instruction_offset(uint64_t frame, uint64_t code) {
    const uint64_t field = frame + layout_.frame_instruction;
    if (minor_version_ == 9) return reader_.read_value<int32_t>(field);
    if (minor_version_ == 10) return int64_t{kCodeUnitBytes} * reader_.read_value<int32_t>(field);
    uint64_t bytecode = code + layout_.code_bytecode;
    // In a free-threaded 3.14 each thread runs its own copy. The array of copies starts with its size.
    if (layout_.frame_bytecode_index != 0) {
      if (const uint64_t index = reader_.read_value<uint32_t>(frame + layout_.frame_bytecode_index)) {
        const uint64_t copies = reader_.read_word(code + layout_.code_bytecode_copies);
        bytecode = reader_.read_word(copies + (1 + index) * sizeof(uint64_t));
      }
    }
    return static_cast<int64_t>(reader_.read_word(field) - bytecode);
  }

  // Returns nothing for a frame that the interpreter's own tracebacks omit, or after a failure.
  std::optional<Frame> read_frame(uint64_t address, bool is_generator) {
    const uint64_t code = remove_reference_tag(reader_.read_word(address + layout_.frame_code));
    const int64_t offset = read_instruction_offset(address, code);
    if (!reader_.read_type(code).is_builtin("code") || offset < -int64_t{kCodeUnitBytes} ||
        offset >= kMaxBytecodeBytes) {
      reader_.set_failed();
      return std::nullopt;
    }
    if (minor_version_ >= 11 && !is_generator &&
        offset < int64_t{kCodeUnitBytes} * reader_.read_value<int32_t>(code + layout_.code_first_traceable)) {
      return std::nullopt;
    }
    CodeDetails& details = read_code(code);
    const auto [line, is_new] = details.lines.try_emplace(offset);
    if (is_new) {
      decoded_byte_count_ += details.line_table.size();
      if (decoded_byte_count_ > ObjectReader::kMaxCopiedBytes) reader_.set_failed();
      line->second = find_line(minor_version_, details.line_table,
                               reader_.read_value<int32_t>(code + layout_.code_first_line), offset);
    }
    return Frame{details.code, line->second, offset, address};
  }

  ObjectReader& reader_;
  const Layout& layout_;
  const unsigned minor_version_;
  std::unordered_map<uint64_t, CodeDetails> codes_;
  size_t decoded_byte_count_ = 0;
};

// Returns the chain innermost first. Its last element belongs to the thread state, not to a native frame.
std::vector<uint64_t> read_cframes(ObjectReader& reader, uint64_t thread_state) {
  const Layout& layout = reader.get_layout();
  std::vector<uint64_t> cframes;
  for (uint64_t address = reader.read_word(thread_state + layout.thread_cframe);
       address != 0 && cframes.size() <= 2 * kMaxFrameCount;
       address = reader.read_word(address + layout.cframe_previous)) {
    cframes.push_back(address);
    if (address == thread_state + layout.thread_root_cframe) break;  // 3.10 leaves its `previous` undefined.
  }
  return cframes;
}

// Each frame of 3.10 has a cframe. The innermost cframe may not have its frame yet.
void assign_cframes(Stack& stack, const std::vector<uint64_t>& cframes) {
  const size_t count = stack.frames.size();
  if (cframes.size() < 2) return;
  for (size_t index = 0; index < count; ++index) {
    const size_t outermost = std::min(stack.is_complete ? cframes.size() : count - 1, cframes.size() - 2);
    stack.frames[index].native_stack_address = cframes[outermost - std::min(index, outermost)];
  }
}

// Orders the frames of a thread that has entered several interpreters. The native stack grows down.
void append_stack(Stack& stack, Stack&& other) {
  if (other.frames.empty()) return;
  if (stack.frames.empty()) {
    stack = std::move(other);
    return;
  }
  stack.is_complete &= other.is_complete;
  std::move(other.frames.begin(), other.frames.end(), std::back_inserter(stack.frames));
  std::stable_sort(stack.frames.begin(), stack.frames.end(), [](const auto& left, const auto& right) {
    return left.native_stack_address > right.native_stack_address;
  });
}

}  // namespace

std::optional<Stack> read_frames(ObjectReader& reader, uint64_t thread_state) {
  const Layout& layout = reader.get_layout();
  const unsigned minor_version = reader.get_minor_version();
  if (minor_version != 11 && minor_version != 12) {
    auto stack = FrameWalker(reader).walk_frames(reader.read_word(thread_state + layout.thread_frame), {});
    if (stack && minor_version == 10) assign_cframes(*stack, read_cframes(reader, thread_state));
    return reader.take_failure() ? std::nullopt : std::move(stack);
  }
  const std::vector<uint64_t> cframes = read_cframes(reader, thread_state);
  if (reader.take_failure()) return std::nullopt;
  // The evaluation function publishes its cframe before it stores the frame pointer there. Until then the
  // previous cframe describes the stack.
  for (size_t index = 0; index < std::min<size_t>(2, cframes.size()); ++index) {
    const uint64_t frame = reader.read_word(cframes[index] + layout.cframe_frame);
    const bool is_unset = frame == 0 && index + 1 < cframes.size();
    if (is_unset) continue;
    if (auto stack = FrameWalker(reader).walk_frames(frame, std::span(cframes).subspan(index))) return stack;
  }
  reader.take_failure();
  return std::nullopt;
}

std::optional<Stack> read_thread_frames(ObjectReader& reader, std::span<const ThreadState> states,
                                        pid_t thread_id) {
  Stack stack;
  for (const ThreadState& state : states) {
    // The list is older than the snapshot: another thread may have taken over the address since.
    if (state.thread_id != thread_id ||
        read_thread_id(reader.get_interpreter(), reader.get_memory(), state.address) != thread_id)
      continue;
    auto frames = read_frames(reader, state.address);
    if (!frames) return std::nullopt;
    for (Frame& frame : frames->frames) frame.interpreter_state = state.interpreter_state;
    append_stack(stack, std::move(*frames));
  }
  return stack;
}

}  // namespace tgfs::python
