// The call-prefix tree of a set of stacks.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "filter/builtin/class_collector.h"

namespace tgfs {

struct PrefixNode {
  static constexpr uint32_t kNone = UINT32_MAX;

  std::string_view frame;
  uint32_t parent = kNone;
  uint32_t member_count = 0;     // Includes descendants.
  uint32_t class_index = kNone;  // The class whose stack ends here.
  bool is_first_child = true;    // Roots count as siblings.
  bool is_last_child = true;
};

// Returns the nodes in depth-first order, with larger siblings first. Each line of a class's content is a
// frame, outermost first, and ends with a newline.
std::vector<PrefixNode> build_prefix_tree(std::span<const ContentClass> classes);

}  // namespace tgfs
