#include "provider/process/capture/module_cache.h"

#include <algorithm>

namespace tgfs::process {

constexpr size_t kMaxModuleCount = 128;

ModuleCache::ModulePointer ModuleCache::find_module(const std::string& key) {
  const std::lock_guard lock(mutex_);
  const auto found = slots_.find(key);
  if (found == slots_.end()) return nullptr;
  found->second.last_use = ++use_count_;
  return found->second.module;
}

ModuleCache::ModulePointer ModuleCache::find_or_load(const std::string& key,
                                                     const std::function<ModulePointer()>& load_module) {
  ModulePointer cached = find_module(key);
  if (cached && !cached->is_modified()) return cached;
  const ModulePointer loaded = load_module();
  if (!loaded) return nullptr;

  const std::lock_guard lock(mutex_);
  if (slots_.size() == kMaxModuleCount && !slots_.contains(key)) {
    slots_.erase(std::min_element(slots_.begin(), slots_.end(), [](const auto& left, const auto& right) {
      return left.second.last_use < right.second.last_use;
    }));
  }
  Slot& slot = slots_[key];
  // Another thread may have loaded the module meanwhile.
  if (!slot.module || slot.module == cached) slot = {loaded, ++use_count_};
  return slot.module;
}

}  // namespace tgfs::process
