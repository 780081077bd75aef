// The call-prefix tree of a set of stacks.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

namespace tgfs {

struct PrefixNode {
  static constexpr uint32_t kNone = UINT32_MAX;

  std::string_view frame;
  uint32_t parent = kNone;
  uint32_t member_count = 0;     // Includes descendants.
  uint32_t stack_index = kNone;  // The stack that ends here.
  bool is_first_child = true;    // Roots count as siblings.
  bool is_last_child = true;
};

// Returns the number of members that have any of the stacks at `stack_indexes`.
using MemberCounter = std::function<uint64_t(std::span<const uint32_t> stack_indexes)>;

// Returns the nodes in depth-first order, with larger siblings first. The `stacks` are distinct. Each of
// their lines is a frame, outermost first, and ends with a newline. `on_growth` runs after each few thousand
// nodes, and may throw.
std::vector<PrefixNode> build_prefix_tree(std::span<const std::string_view> stacks,
                                          const MemberCounter& count_members,
                                          const std::function<void(size_t node_count)>& on_growth = nullptr);

}  // namespace tgfs
