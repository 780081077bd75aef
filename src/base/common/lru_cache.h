// A bounded cache of shared objects.
#pragma once

#include <memory>
#include <mutex>
#include <shared_mutex>
#include <vector>

#include "base/common/digest.h"
#include "base/common/generational_map.h"

namespace tgfs {

// Thread-safe. Keeps the `capacity` most recently used values, and at most as many others.
template <typename Key, typename Value>
class LruCache {
 public:
  using ValuePointer = std::shared_ptr<Value>;

  explicit LruCache(size_t capacity) : capacity_(capacity) {}

  ValuePointer find_value(const Key& key) {
    if (const std::shared_lock lock(mutex_); const ValuePointer* value = values_.find_recent_value(key))
      return *value;
    const std::lock_guard lock(mutex_);
    const ValuePointer* value = values_.find_value(key, capacity_);
    return value != nullptr ? *value : nullptr;
  }

  // Replaces the value of `key`, if it has one.
  void store_value(const Key& key, ValuePointer value) {
    const std::lock_guard lock(mutex_);
    values_.store_value(key, std::move(value), 1, capacity_);
  }
  void store_copy(const Key& key, const Value& value) { store_value(key, std::make_shared<Value>(value)); }

  // Calls `create_value` without holding a lock, so it may block. A null result is not cached.
  template <typename Function>
  ValuePointer find_or_create(const Key& key, Function create_value) {
    if (ValuePointer cached = find_value(key)) return cached;
    ValuePointer created = create_value();
    if (!created) return nullptr;
    const std::lock_guard lock(mutex_);
    // Another thread may have created one meanwhile.
    const ValuePointer* value = values_.find_value(key, capacity_);
    return value != nullptr ? *value : values_.store_value(key, std::move(created), 1, capacity_);
  }

  // Calls `is_selected` and destroys the values without holding a lock.
  template <typename Predicate>
  void erase_values(Predicate is_selected) {
    std::vector<std::pair<Key, ValuePointer>> selected;
    std::unique_lock lock(mutex_);
    values_.visit_values(
        [&](const Key& key, const ValuePointer& value) { selected.emplace_back(key, value); });
    lock.unlock();
    std::erase_if(selected, [&](const auto& entry) { return !is_selected(*entry.second); });
    lock.lock();
    for (const auto& [key, value] : selected) values_.erase_value(key);
  }

 private:
  const size_t capacity_;
  std::shared_mutex mutex_;
  GenerationalMap<Key, ValuePointer,
                  std::conditional_t<std::is_same_v<Key, Digest>, DigestHash, absl::Hash<Key>>>
      values_;
};

}  // namespace tgfs
