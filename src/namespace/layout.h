// What the fixed layout of `nodes/` and `jobs/` tells about a path, without asking a node whether it exists.
#pragma once

#include "path/path.h"

namespace tgfs {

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

// True for a path in `nodes/`, `jobs/` or `views/`.
bool is_distributed_path(const Path& path);

}  // namespace tgfs
