// Path resolution that cannot leave an export.
//
// The kernel resolves one component at a time and follows no symbolic link. Links are resolved here, and
// their `..` returns to the directory that the walk came from, so a concurrent rename cannot redirect it
// either.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "provider/exports/inode.h"

namespace tgfs {

struct Location;
using LocationPointer = std::shared_ptr<const Location>;

// A name in an exported directory.
struct Location {
  LocationPointer parent;  // Null for the export's root.
  std::string name;        // For the root, its absolute path.
  InodePointer inode;      // Null if the parent has no such name.

  bool is_directory() const { return inode && S_ISDIR(inode->get_status().st_mode); }
  bool is_link() const { return inode && S_ISLNK(inode->get_status().st_mode); }
};

Result<LocationPointer> resolve_root(const std::string& directory, Blocking blocking);

// Returns EXDEV if `name` is a symbolic link that leads out of the export.
Result<LocationPointer> resolve_child(const LocationPointer& directory, std::string_view name,
                                      Blocking blocking);
// As resolve_child, but returns a symbolic link itself.
Result<LocationPointer> pin_child(const LocationPointer& directory, std::string_view name, Blocking blocking);

// Returns the target of `link` as a relative path that has `..` only at its start, and not above the export's
// root. Such a path stays in the export whatever its other components are. Returns EXDEV if there is none.
Result<std::string> read_confined_target(const Location& link, Blocking blocking);

}  // namespace tgfs
