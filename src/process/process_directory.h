// The directory of one real process.
#pragma once

#include "process/control.h"
#include "process/module_cache.h"
#include "process/status.h"
#include "tree/entry.h"

namespace tgfs::process {

// The state that all entries of a provider share.
struct ProviderState {
  std::string node_name;
  ProcessScanner scanner;
  ProcessController controller;
  CpuUsageTracker cpu_usage;
  ModuleCache modules;
};

EntryPointer make_process_directory(std::shared_ptr<ProviderState> state, ProcessPointer process);

}  // namespace tgfs::process
