#include "namespace/layout.h"

namespace tgfs {
namespace {

bool has_literal(const Path& path, size_t index, std::string_view name) {
  return index < path.components.size() && !path.components[index].is_selector &&
         path.components[index].text == name;
}

// Classifies a path in a tree that has only directories above `file_depth`, and only files there.
PathKind classify_by_depth(const Path& path, size_t file_depth) {
  if (path.components.size() < file_depth) return PathKind::kDirectory;
  if (path.components.size() > file_depth) return PathKind::kUnknown;
  return has_literal(path, file_depth - 1, "ctl") ? PathKind::kControlFile : PathKind::kGeneratedFile;
}

}  // namespace

PathKind classify_path(const Path& path) {
  const size_t depth = path.components.size();
  if (depth <= 1) return PathKind::kDirectory;
  if (has_literal(path, 0, "jobs")) return classify_by_depth(path, 4);  // jobs/JOB/RANK/FILE
  if (!has_literal(path, 0, "nodes")) return PathKind::kUnknown;
  if (depth <= 3) return PathKind::kDirectory;
  if (has_literal(path, 2, "system")) return classify_by_depth(path, 4);  // nodes/NODE/system/FILE
  if (has_literal(path, 2, "proc")) return classify_by_depth(path, 5);    // nodes/NODE/proc/PID/FILE
  if (has_literal(path, 2, "jobs")) return classify_by_depth(path, 6);    // nodes/NODE/jobs/JOB/RANK/FILE
  if (has_literal(path, 2, "files")) return depth == 4 ? PathKind::kDirectory : PathKind::kExported;
  return PathKind::kUnknown;
}

std::optional<Attributes> get_implied_attributes(PathKind kind) {
  if (kind == PathKind::kUnknown || kind == PathKind::kExported) return std::nullopt;
  return Attributes{kind == PathKind::kDirectory ? FileType::kDirectory : FileType::kFile,
                    kind == PathKind::kControlFile};
}

bool is_distributed_path(const Path& path) {
  return has_literal(path, 0, "nodes") || has_literal(path, 0, "jobs") || has_literal(path, 0, "views");
}

}  // namespace tgfs
