#include "tgfs/stacks/class_labels.h"

#include <map>

namespace tgfs::stacks {
namespace {

struct Label {
  const StackClass* stack_class = nullptr;
  std::optional<size_t> next_node;  // The innermost node that has not contributed a caller.
};

// Returns the first frame of the next branch towards the root, or nothing if there is none.
std::optional<std::string_view> take_caller(std::span<const TreeNode> nodes, bool has_single_root,
                                            Label& label) {
  while (label.next_node) {
    const TreeNode& node = nodes[*label.next_node];
    label.next_node = node.parent;
    const bool is_innermost_frame = node.ending_class == label.stack_class && node.frames.size() == 1;
    if (!is_innermost_frame && (node.parent || !has_single_root)) return node.frames.front();
  }
  return std::nullopt;
}

}  // namespace

CallerMap find_distinguishing_callers(std::span<const TreeNode> nodes) {
  using Groups = std::map<std::string_view, std::vector<Label>>;
  CallerMap callers;
  std::vector<Groups> pending(1);
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (const StackClass* stack_class = nodes[index].ending_class) {
      callers.try_emplace(stack_class);
      pending.front()[stack_class->frames.back()].push_back({stack_class, index});
    }
  }
  const bool has_single_root = nodes.empty() || nodes.front().is_last_child;
  while (!pending.empty()) {
    Groups groups = std::move(pending.back());
    pending.pop_back();
    for (auto& [frame, labels] : groups) {
      if (labels.size() == 1) continue;
      Groups& subgroups = pending.emplace_back();
      for (Label& label : labels) {
        const auto caller = take_caller(nodes, has_single_root, label);
        if (!caller) continue;
        std::vector<std::string_view>& frames = callers[label.stack_class];
        frames.insert(frames.begin(), *caller);
        subgroups[*caller].push_back(label);
      }
    }
  }
  return callers;
}

}  // namespace tgfs::stacks
