// A node's `logs/`.
#pragma once

#include <string>

#include "provider/entry/entry.h"

namespace tgfs {

// Presents the logs of tgfs in the directory at `path`, which may also have the user's own files. An empty
// `path` gives an empty directory.
EntryPointer make_logs_directory(const std::string& node_name, const std::string& path);

}  // namespace tgfs
