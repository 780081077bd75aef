// A relay or node server as a process.
#pragma once

#include <functional>
#include <vector>

#include "provider/exports/node_root.h"
#include "tgfsd/settings.h"

namespace tgfs {

// What a node server presents besides its processes.
struct NodeFiles {
  std::vector<Export> exports;
  std::vector<View> views;
};

Result<NodeFiles> load_node_files(const DaemonOptions& options);

// Called once, with the daemon's address when it has authenticated the front end, or with the cause of its
// failure to start.
using ReadinessCallback = std::function<void(const Result<std::string>&)>;

// These end the process without running destructors, because a worker thread may be blocked forever.
[[noreturn]] void run_relay(const DaemonSettings& settings, ReadinessCallback on_readiness);
[[noreturn]] void run_node_server(const DaemonSettings& settings, ProcessProvider& provider,
                                  const NodeFiles& files, ReadinessCallback on_readiness);

}  // namespace tgfs
