// The short names of classes in the lists of the text and HTML formats.
#pragma once

#include <unordered_map>

#include "tgfs/stacks/prefix_tree.h"

namespace tgfs::stacks {

// Points into the classes.
using CallerMap = std::unordered_map<const StackClass*, std::vector<std::string_view>>;

// Returns an entry for each class of `nodes`, outermost frame first. It is empty if no other class has the
// same innermost frame, and otherwise has the first frame of as many of the class's last branches as make it
// unique.
CallerMap find_distinguishing_callers(std::span<const TreeNode> nodes);

}  // namespace tgfs::stacks
