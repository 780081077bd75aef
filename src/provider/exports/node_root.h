// Composes a node's part of the global namespace.
#pragma once

#include <span>
#include <string>

#include "provider/entry/entry.h"
#include "provider/exports/exports.h"
#include "provider/exports/views.h"

namespace tgfs {

// Returns NodeConfig::root: `nodes/<node_name>/{proc,jobs,system,files,logs}`, `jobs/` and `views/`. Does no
// I/O: an export's directory is opened at each lookup. `provider` outlives the result.
EntryPointer build_node_root(const std::string& node_name, ProcessProvider& provider,
                             std::span<const Export> exports = {}, std::span<const View> views = {},
                             const std::string& log_directory = {});

}  // namespace tgfs
