#include "provider/process/profile/call_tree.h"

#include <algorithm>

#include "base/common/lines.h"
#include "provider/symbols/stack_text.h"

namespace tgfs::process {
namespace {

// Beyond either, a stack ends at a known caller with kOmittedFrame. They bound a process's tree to about 2
// MB.
constexpr size_t kMaxNodeCount = 4096;
constexpr size_t kMaxDepth = 256;
constexpr std::string_view kOmittedFrame = "[omitted frames]";

}  // namespace

uint32_t CallTree::add_frame(uint32_t parent, const unwind::Frame& frame) {
  Key key{parent, frame.file ? frame.file->code.get() : nullptr,
          frame.file ? frame.function_start.value_or(frame.address) : 0, frame.text};
  if (const auto position = indexes_.find(key); position != indexes_.end()) return position->second;
  if (nodes_.size() >= kMaxNodeCount && frame.text != kOmittedFrame) return 0;
  nodes_.push_back({parent, frame});
  return indexes_[std::move(key)] = nodes_.size() - 1;
}

CallTree::Node& CallTree::add_stack(const unwind::Stack& stack) {
  uint32_t index = stack.is_complete && !stack.frames.empty() ? 0 : add_frame(0, {.text = "[truncated]"});
  for (size_t depth = 0; depth < stack.frames.size(); ++depth) {
    const uint32_t child = depth < kMaxDepth ? add_frame(index, stack.frames[depth]) : 0;
    if (child == 0) return nodes_[add_frame(index, {.text = std::string(kOmittedFrame)})];
    index = child;
  }
  return nodes_[index];
}

void CallTree::add_time(const unwind::Stack& stack, Duration time) {
  add_stack(stack).time += time;
  other_time_ += time;
}

void CallTree::add_running_sample(const unwind::Stack& stack) {
  ++add_stack(stack).running_sample_count;
  ++running_sample_count_;
}

std::string CallTree::format_profile(QueryContext& queries) const {
  const auto to_microseconds = [](Duration time) { return time / std::chrono::microseconds(1); };
  std::vector<std::string> names(nodes_.size());
  // Functions that differ only in their addresses share a line.
  std::map<std::string, Duration> times;
  if (running_sample_count_ == 0) times["[running, without a sample]"] = running_time_;
  for (size_t index = 1; index < nodes_.size(); ++index) {
    const Node& node = nodes_[index];
    symbols::append_frame(names[index], node.frame, symbols::FrameStyle::kFunction, "", queries);
    names[index] = trim_text(names[index]);
    std::ranges::replace(names[index], ';', ':');
    if (node.time == Duration() && node.running_sample_count == 0) continue;
    std::vector<std::string_view> frames;
    for (size_t caller = index; caller != 0; caller = nodes_[caller].parent)
      frames.emplace_back(names[caller]);
    times[fmt::to_string(fmt::join(frames.rbegin(), frames.rend(), ";"))] +=
        node.time + running_time_ / std::max<int64_t>(running_sample_count_, 1) * node.running_sample_count;
  }
  // The rarer observations limit the precision unless the thread has nearly always run.
  const bool has_always_run = other_time_ < running_time_ / 20;
  std::string text =
      fmt::format("# {} samples.\n", has_always_run ? running_sample_count_ : observation_count_);
  for (const auto& [stack, time] : times) {
    if (to_microseconds(time) > 0) text += fmt::format("{} {}\n", stack, to_microseconds(time));
  }
  return text;
}

}  // namespace tgfs::process
