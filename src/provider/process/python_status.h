// The fields of `status` that describe a Python interpreter.
#pragma once

#include "base/common/blocking_calls.h"
#include "provider/process/capture/module_cache.h"
#include "provider/process/process.h"

namespace tgfs::process {

// Thread-safe.
class PythonStatusReader {
 public:
  // Returns no text if the process has no interpreter, or if its memory cannot be read promptly: the rest of
  // `status` does not wait for a process that holds its memory lock on a hung file system.
  std::string read_fields(const Process& process, std::shared_ptr<ModuleCache> modules);

 private:
  BlockingCalls<uint64_t, std::string> calls_;  // By process key.
};

}  // namespace tgfs::process
