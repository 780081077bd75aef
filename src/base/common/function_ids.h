// The ID that tells a function from others with its name, as in `helper #3fa9c2d1 at io.c:7`. It is a digest
// of the function's file and position, so it means the same on every node and in every session.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/common/digest.h"

namespace tgfs {

// The first line of a stack file that a node has read with the IDs of its named functions. No client sees it.
inline constexpr std::string_view kFunctionIdHeader = "\x01\x02tgfs 9d41c7e0: frames with function IDs\x03\n";
inline constexpr std::string_view kFunctionIdPrefix = " #";

// Returns the text that follows a function's name.
std::string format_function_id(const Digest& identity);

struct FrameParts {
  std::string_view name;      // The whole frame if it has no ID.
  std::string_view id;        // With its prefix.
  std::string_view location;  // ` at FILE:LINE`.
};
FrameParts split_frame(std::string_view frame);

// Keeps the number of lines.
std::string remove_function_ids(std::string_view lines);

// Removes the IDs that a set of stacks does not need, and never makes two stacks equal. A named function
// keeps its ID where another of its name has the same callers, and an unnamed one wherever the set has
// another with its text.
class FunctionIdPruner {
 public:
  using Stack = std::span<const std::string_view>;  // Outermost frame first.

  // Each stack goes through each of these steps before any goes through the next.
  void add_names(Stack stack);
  void add_callers(Stack stack);
  // Returns whether each frame needs its ID.
  std::vector<bool> find_needed_ids(Stack stack) const;

  // The same for the frames of a prefix tree, where `parent` identifies a frame's callers, and an unnamed
  // function always needs its ID. Each frame that has siblings is added before the first query.
  void add_sibling(uint32_t parent, std::string_view frame);
  bool needs_id(uint32_t parent, const FrameParts& parts) const;

  size_t count_bytes() const {
    return (ids_by_name_.capacity() + ids_by_callers_.capacity()) * sizeof(IdTable::value_type);
  }

 private:
  // The digest of the only ID that was seen with a key, or kAmbiguous.
  using IdTable = absl::flat_hash_map<uint64_t, uint64_t>;

  // Calls `visit` with the index, the key of the name and callers, and the parts of each frame whose name is
  // ambiguous.
  void visit_ambiguous_frames(Stack stack, const auto& visit) const;

  IdTable ids_by_name_;
  IdTable ids_by_callers_;
  bool has_ambiguous_name_ = false;
};

}  // namespace tgfs
