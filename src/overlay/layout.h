// The top-level directories that node servers provide.
#pragma once

#include <string_view>

#include "path/path.h"

namespace tgfs {

inline constexpr std::string_view kNodesDirectory = "nodes";
inline constexpr std::string_view kJobsDirectory = "jobs";
inline constexpr std::string_view kViewsDirectory = "views";

inline bool has_literal_component(const Path& path, size_t index, std::string_view name) {
  return index < path.components.size() && !path.components[index].is_selector &&
         path.components[index].text == name;
}

// Outside `nodes/`, the nodes' trees are merged: a file is also a directory with an entry for each node that
// has it.
inline bool is_merged_path(const Path& path) { return !has_literal_component(path, 0, kNodesDirectory); }

}  // namespace tgfs
