// The fields of `status` that describe a Python interpreter.
#pragma once

#include "base/common/blocking_calls.h"
#include "base/common/lru_cache.h"
#include "provider/process/capture/target.h"
#include "provider/process/process.h"

namespace tgfs::process {

// Thread-safe.
class PythonStatusReader {
 public:
  // Returns no text if the process has no interpreter, or if its memory cannot be read promptly: the rest of
  // `status` does not wait for a process that holds its memory lock on a hung file system.
  std::string read_fields(const Process& process, std::shared_ptr<ModuleCache> modules);

 private:
  // Both by process key. A call returns nothing if it could not examine the process.
  BlockingCalls<uint64_t, std::optional<std::string>> calls_;
  // The virtual size at which a process had no interpreter. Loading one changes that size.
  LruCache<uint64_t, uint64_t> native_sizes_{4096};
};

}  // namespace tgfs::process
