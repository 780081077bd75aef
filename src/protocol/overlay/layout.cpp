#include "protocol/overlay/layout.h"

namespace tgfs {
namespace {

// Classifies a path in a tree that has only directories above `file_depth`, and only files there.
PathKind classify_by_depth(const Path& path, size_t file_depth) {
  if (path.components.size() < file_depth) return PathKind::kDirectory;
  if (path.components.size() > file_depth) return PathKind::kUnknown;
  return has_literal_component(path, file_depth - 1, "ctl") ? PathKind::kControlFile
                                                            : PathKind::kGeneratedFile;
}

// Classifies a path below a process's directory, whose entries are at `entry_depth`.
PathKind classify_process_path(const Path& path, size_t entry_depth) {
  if (has_expression_directory(path, entry_depth - 1)) return classify_by_depth(path, entry_depth + 1);
  if (has_literal_component(path, entry_depth - 1, "children") ||
      has_literal_component(path, entry_depth - 1, "threads"))
    return classify_process_path(path, entry_depth + 2);  // children/INDEX/FILE
  if (path.components.size() == entry_depth && has_literal_component(path, entry_depth - 1, "core"))
    return PathKind::kExported;  // It is read by ranges too.
  return classify_by_depth(path, entry_depth);
}

}  // namespace

PathKind classify_path(const Path& path) {
  const size_t depth = path.components.size();
  if (depth <= 1) return PathKind::kDirectory;
  if (has_literal_component(path, 0, kJobsDirectory))
    return classify_process_path(path, 4);  // jobs/JOB/RANK/FILE
  if (!has_literal_component(path, 0, kNodesDirectory)) return PathKind::kUnknown;
  if (depth <= 3) return PathKind::kDirectory;
  if (has_literal_component(path, 2, "system")) return classify_by_depth(path, 4);  // nodes/NODE/system/FILE
  if (has_literal_component(path, 2, "proc"))
    return classify_process_path(path, 5);  // nodes/NODE/proc/PID/FILE
  if (has_literal_component(path, 2, kJobsDirectory))
    return classify_process_path(path, 6);  // nodes/NODE/jobs/JOB/RANK/FILE
  if (has_literal_component(path, 2, "files")) return depth == 4 ? PathKind::kDirectory : PathKind::kExported;
  return PathKind::kUnknown;
}

std::optional<Attributes> get_implied_attributes(PathKind kind) {
  if (kind == PathKind::kUnknown || kind == PathKind::kExported) return std::nullopt;
  return Attributes{kind == PathKind::kDirectory ? FileType::kDirectory : FileType::kFile,
                    kind == PathKind::kControlFile};
}

bool is_event_group(const Path& path) {
  const size_t depth = path.components.size();
  return has_literal_component(path, depth - 1, "events") &&
         classify_path(path) == PathKind::kGeneratedFile && !has_expression_directory(path, depth - 2) &&
         path.get_selector_count() > 0;
}

bool is_distributed_path(const Path& path) {
  return has_literal_component(path, 0, kNodesDirectory) || has_literal_component(path, 0, kJobsDirectory) ||
         has_literal_component(path, 0, kViewsDirectory);
}

}  // namespace tgfs
