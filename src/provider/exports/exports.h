// Real directories that a node server presents as `files/NAME/` (docs/files.md).
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/common/error.h"

namespace tgfs {

struct Export {
  std::string name;
  std::string directory;  // Absolute. Each node replaces `{node}` with its name.
  bool is_writable = false;
  // Off by default: `install` and `mv` unlink their destination before they open their source, which can be
  // that file by a path outside the mount. Turn it on for `rm` and `tar x`. See journal/name-changes.md.
  bool allows_mount_unlink = false;

  bool operator==(const Export&) const = default;
};

// Parses the values of `--export`: `NAME=DIR`, `NAME=DIR:ro`, `NAME=DIR:rw` or `NAME=DIR:rw,unlink`. A
// relative DIR is resolved against the working directory. DIR need not exist on this host. Returns EINVAL
// with the cause.
Result<std::vector<Export>> parse_exports(std::span<const std::string> arguments);

// Returns a value of `--export` that parses to `exported` in any working directory.
std::string format_export(const Export& exported);

}  // namespace tgfs
