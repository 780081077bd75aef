// The directories that node servers provide, and what their fixed layout implies about a path.
#pragma once

#include <string_view>

#include "base/selectors/path.h"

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

inline bool has_node_selector(const Path& path) {
  return !is_merged_path(path) && path.components.size() > 1 && path.components[1].is_selector;
}

inline bool is_upload_path(const Path& path) {
  return !is_merged_path(path) && has_literal_component(path, 2, "upload");
}

// For a directory of a process that has a file for each expression.
inline bool is_expression_directory(std::string_view name) {
  return name == "globals" || name == "values" || name == "summaries";
}

inline bool has_expression_directory(const Path& path, size_t index) {
  return index < path.components.size() && !path.components[index].is_selector &&
         is_expression_directory(path.components[index].text);
}

enum class PathKind : uint8_t {
  kUnknown,
  kDirectory,
  kGeneratedFile,
  kControlFile,
  kExported,  // A real file or directory.
};

PathKind classify_path(const Path& path);

// Returns the attributes that every path of `kind` has.
std::optional<Attributes> get_implied_attributes(PathKind kind);

// Whether `path` has selectors, and names the `events` of processes.
bool is_event_group(const Path& path);

// True for a path in `nodes/`, `jobs/` or `views/`.
bool is_distributed_path(const Path& path);

// For a file of a rank. A read of a stack that nobody uses changes no later one.
inline bool is_stack_file_name(std::string_view name) { return name.find("stack") != std::string_view::npos; }

}  // namespace tgfs
