#include "provider/unwind/loaded_file.h"

namespace tgfs::unwind {

// Less than 1 KB each.
constexpr size_t kMaxCachedRuleCount = 4096;

std::shared_ptr<const FrameRules> CodeFile::find_cached_rules(uint64_t address) const {
  const std::lock_guard lock(mutex_);
  const auto found = rules_.find(address);
  return found == rules_.end() ? nullptr : found->second;
}

std::shared_ptr<const FrameRules> CodeFile::cache_rules(uint64_t address, FrameRules rules) {
  auto shared_rules = std::make_shared<const FrameRules>(std::move(rules));
  const std::lock_guard lock(mutex_);
  if (rules_.size() == kMaxCachedRuleCount) rules_.clear();
  return rules_[address] = std::move(shared_rules);
}

}  // namespace tgfs::unwind
