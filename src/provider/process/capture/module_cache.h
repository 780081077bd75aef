// What a node server keeps between reads about the code and the stacks of its processes.
#pragma once

#include "provider/process/capture/code_layout.h"
#include "provider/process/capture/target.h"
#include "provider/python/discovery.h"

namespace tgfs::process {

// Thread-safe.
struct ModuleCache {
  CodeCache code;
  python::InstallationFinder python_installations;
  TargetTable targets;
};

}  // namespace tgfs::process
