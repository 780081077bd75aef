// The modules that a node's processes share.
#pragma once

#include <functional>
#include <map>

#include "provider/unwind/module.h"

namespace tgfs::process {

// Thread-safe. Each module holds up to two descriptors, so the least recently used ones are evicted.
class ModuleCache {
 public:
  using ModulePointer = std::shared_ptr<unwind::Module>;

  // Calls `load_module` without holding a lock, since it may block. A null result is not cached.
  ModulePointer find_or_load(const std::string& key, const std::function<ModulePointer()>& load_module);

 private:
  struct Slot {
    ModulePointer module;
    uint64_t last_use = 0;
  };

  ModulePointer find_module(const std::string& key);

  std::mutex mutex_;
  std::map<std::string, Slot> slots_;
  uint64_t use_count_ = 0;
};

}  // namespace tgfs::process
