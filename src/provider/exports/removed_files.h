// Keeps a file that a program unlinks on the mount, if the program may also reach it by a local path.
// `install` and `mv` unlink their destination before they open their source, which can be that file. See
// journal/name-changes.md.
#pragma once

#include "provider/exports/location.h"

namespace tgfs {

// `mount_host_id` is get_host_id() of the mount.
bool must_keep_file(const Location& file, uint64_t mount_host_id);

// Fails for a file that is too large to keep.
Status check_kept_size(const Location& file);

// Moves `name` from `directory` to `.tgfs-removed-UID/DATE/` in /tmp, or else in the export's root. Fails
// with ENOENT only if `directory` has no such name.
Status keep_file(const Location& directory, const std::string& name);

}  // namespace tgfs
