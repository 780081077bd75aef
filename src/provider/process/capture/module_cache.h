// What a node server keeps between reads about the code and the stacks of its processes.
#pragma once

#include "provider/process/capture/code_layout.h"
#include "provider/process/capture/sleeping_stacks.h"
#include "provider/python/discovery.h"

namespace tgfs::process {

// Thread-safe.
struct ModuleCache {
  CodeCache code;
  python::InstallationFinder python_installations;
  SleepingStacks sleeping_stacks;
};

}  // namespace tgfs::process
