// A bounded cache of facts about the instructions of one file.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <optional>
#include <shared_mutex>

namespace tgfs::unwind {

// Thread-safe.
template <typename Key, typename Value>
class AddressCache {
 public:
  std::optional<Value> find_value(const Key& key) const {
    const std::shared_lock lock(mutex_);
    const auto found = values_.find(key);
    return found == values_.end() ? std::nullopt : std::optional<Value>(found->second);
  }

  void store_value(const Key& key, const Value& value) {
    const std::lock_guard lock(mutex_);
    if (values_.size() == kMaxValueCount) values_.clear();
    values_.insert_or_assign(key, value);
  }

 private:
  // A value takes less than 1 KB.
  static constexpr size_t kMaxValueCount = 4096;

  mutable std::shared_mutex mutex_;
  absl::flat_hash_map<Key, Value> values_;
};

}  // namespace tgfs::unwind
