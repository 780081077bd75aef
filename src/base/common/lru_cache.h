// A bounded cache of shared objects.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>

namespace tgfs {

// Thread-safe. Evicts the least recently used value, by a linear search.
template <typename Key, typename Value>
class LruCache {
 public:
  using ValuePointer = std::shared_ptr<Value>;

  explicit LruCache(size_t capacity) : capacity_(capacity) {}

  ValuePointer find_value(const Key& key) {
    const std::lock_guard lock(mutex_);
    const auto found = slots_.find(key);
    if (found == slots_.end()) return nullptr;
    found->second.last_use = ++use_count_;
    return found->second.value;
  }

  // Replaces the value of `key`, if it has one.
  void store_value(const Key& key, ValuePointer value) {
    const std::lock_guard lock(mutex_);
    get_slot(key) = std::move(value);
  }

  // Calls `create_value` without holding a lock, so it may block. A null result is not cached.
  template <typename Function>
  ValuePointer find_or_create(const Key& key, Function create_value) {
    if (ValuePointer cached = find_value(key)) return cached;
    ValuePointer created = create_value();
    if (!created) return nullptr;
    const std::lock_guard lock(mutex_);
    ValuePointer& value = get_slot(key);
    if (!value) value = std::move(created);  // Another thread may have created one meanwhile.
    return value;
  }

  // Calls `is_selected` and destroys the values without holding a lock.
  template <typename Predicate>
  void erase_values(Predicate is_selected) {
    std::unique_lock lock(mutex_);
    auto selected = slots_;
    lock.unlock();
    std::erase_if(selected, [&](const auto& slot) { return !is_selected(*slot.second.value); });
    lock.lock();
    for (const auto& [key, slot] : selected) slots_.erase(key);
    lock.unlock();
  }

 private:
  struct Slot {
    ValuePointer value;
    uint64_t last_use = 0;
  };

  ValuePointer& get_slot(const Key& key) {
    if (slots_.size() == capacity_ && !slots_.contains(key)) {
      slots_.erase(
          std::ranges::min_element(slots_, {}, [](const auto& slot) { return slot.second.last_use; }));
    }
    Slot& slot = slots_[key];
    slot.last_use = ++use_count_;
    return slot.value;
  }

  const size_t capacity_;
  std::mutex mutex_;
  std::map<Key, Slot> slots_;
  uint64_t use_count_ = 0;
};

}  // namespace tgfs
