// The removal of directories with contents. Each call may block.
#pragma once

#include "provider/exports/location.h"

namespace tgfs {

// Returns ENOTEMPTY if `directory` has an entry.
Status check_empty(const Location& directory);

// As `rm -r`. Removes what it can, and returns the first error. Sets `has_effect` at the first removal.
Status remove_tree(const WriteRequest& request, int parent_descriptor, const char* name, bool& has_effect,
                   int depth = 0);

}  // namespace tgfs
