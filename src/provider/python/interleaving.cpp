#include "provider/python/interleaving.h"

#include <algorithm>
#include <map>

namespace tgfs::python {
namespace {

unwind::Frame convert_frame(const Frame& frame) {
  const std::string_view path = frame.code->file;
  const std::string_view file_name = path.substr(path.rfind('/') + 1);
  const fmt::format_int line(frame.line.value_or(0));
  std::string source_text;
  source_text.reserve(frame.code->name.size() + file_name.size() + line.size() + sizeof " at ");
  source_text.append(frame.code->name).append(" at ").append(file_name);
  if (frame.line) source_text.append(":").append(line.data(), line.size());
  return {.text = frame.code->name.empty() ? "[unnamed]" : frame.code->name,
          .source_text = std::move(source_text)};
}

// 3.9 has one native evaluation frame for each Python frame, and records no address of it.
std::vector<size_t> match_frames_by_count(const unwind::Stack& native_stack, const Stack& python_stack,
                                          const Installation& installation) {
  const auto get_size = [](const unwind::Frame& frame) { return frame.frame_address - frame.stack_pointer; };
  std::vector<size_t> indexes;
  const auto select_frames = [&](const auto& is_selected) {
    indexes.clear();
    for (size_t index = 0; index < native_stack.frames.size(); ++index) {
      if (is_selected(native_stack.frames[index])) indexes.push_back(index);
    }
  };
  select_frames([&](const unwind::Frame& frame) { return is_evaluation_frame(frame, installation); });
  const size_t count = python_stack.frames.size();
  const bool are_complete = native_stack.is_complete && python_stack.is_complete;
  if (are_complete && !indexes.empty() && indexes.size() < count) {
    // The compiler moves rarely run code to a function without an exported name, with the same frame size.
    const uint64_t size = get_size(native_stack.frames[indexes.front()]);
    select_frames([&](const unwind::Frame& frame) {
      return is_evaluation_frame(frame, installation) ||
             (installation.contains_frame(frame) && get_size(frame) == size);
    });
  }
  // The innermost evaluation may not have linked its frame yet, so complete stacks match at their outer ends.
  if (!are_complete) std::reverse(indexes.begin(), indexes.end());
  indexes.resize(count, are_complete && !indexes.empty() ? indexes.back() : 0);
  if (!are_complete) std::reverse(indexes.begin(), indexes.end());
  return indexes;
}

// Returns the index of the native frame that evaluates each Python frame, in ascending order. A Python frame
// whose native frame is missing follows its caller.
std::vector<size_t> match_frames_by_address(const unwind::Stack& native_stack, const Stack& python_stack,
                                            const Installation& installation) {
  std::map<uint64_t, size_t> indexes_by_end;
  for (size_t index = 0; index < native_stack.frames.size(); ++index)
    indexes_by_end[native_stack.frames[index].frame_address] = index;
  std::vector<size_t> indexes;
  const auto outermost = std::ranges::find_if(native_stack.frames, [&](const unwind::Frame& frame) {
    return is_evaluation_frame(frame, installation);
  });
  const bool has_outermost = native_stack.is_complete && outermost != native_stack.frames.end();
  size_t index = 0;
  for (const Frame& frame : python_stack.frames) {
    const auto entry = indexes_by_end.upper_bound(frame.native_stack_address);
    if (entry != indexes_by_end.end() &&
        native_stack.frames[entry->second].stack_pointer <= frame.native_stack_address) {
      index = std::max(index, entry->second);
    } else if (indexes.empty() && has_outermost) {
      index = outermost - native_stack.frames.begin();
    }
    indexes.push_back(index);
  }
  return indexes;
}

}  // namespace

bool is_evaluation_frame(const unwind::Frame& frame, const Installation& installation) {
  return installation.contains_frame(frame) && frame.function_start == installation.evaluation_function;
}

void interleave_frames(unwind::Stack& native_stack, const Stack& python_stack,
                       const Installation& installation) {
  if (python_stack.frames.empty()) return;
  const std::vector<size_t> indexes = installation.interpreter->version.minor == 9
                                          ? match_frames_by_count(native_stack, python_stack, installation)
                                          : match_frames_by_address(native_stack, python_stack, installation);
  std::vector<unwind::Frame> frames;
  frames.reserve(native_stack.frames.size() + indexes.size());
  size_t python_index = 0;
  const auto append_python_frames = [&](size_t native_index) {
    for (; python_index < indexes.size() && indexes[python_index] <= native_index; ++python_index) {
      if (python_index == 0 && !python_stack.is_complete) frames.push_back({.text = "[omitted frames]"});
      frames.push_back(convert_frame(python_stack.frames[python_index]));
    }
  };
  for (size_t index = 0; index < native_stack.frames.size(); ++index) {
    unwind::Frame& frame = native_stack.frames[index];
    const bool is_entry_point = index == 0 && native_stack.is_complete;
    // An application that links the interpreter statically has its own functions in the same file.
    const bool is_hidden = installation.is_embedded ? is_evaluation_frame(frame, installation)
                                                    : installation.contains_frame(frame);
    if (!is_entry_point) append_python_frames(index);
    if (is_entry_point || !is_hidden) frames.push_back(std::move(frame));
  }
  append_python_frames(SIZE_MAX);
  native_stack.frames = std::move(frames);
}

}  // namespace tgfs::python
