// What a node server keeps between reads about the code of its processes.
#pragma once

#include "provider/python/discovery.h"
#include "provider/symbols/symbolizer.h"

namespace tgfs::process {

// Thread-safe.
struct ModuleCache {
  unwind::Symbolizer symbolizer;
  LruCache<Digest, unwind::CodeFile> files{1024};  // By identity.
  python::InstallationFinder python_installations;
};

}  // namespace tgfs::process
