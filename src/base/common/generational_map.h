// The eviction policy of every cache: an approximation of LRU in which most hits write nothing.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <utility>

namespace tgfs {

// Has two generations. When the costs in the newer one reach a call's `generation_cost`, the older one is
// evicted, so the map holds at most about twice that. A pointer is valid until the next change.
template <typename Key, typename Value, typename Hash = absl::Hash<Key>>
class GenerationalMap {
 public:
  // Searches only the newer generation.
  const Value* find_recent_value(const Key& key) const {
    const auto found = newer_.find(key);
    return found != newer_.end() ? &found->second.value : nullptr;
  }

  const Value* find_value(const Key& key, uint64_t generation_cost) {
    if (const Value* value = find_recent_value(key)) return value;
    const auto found = older_.find(key);
    if (found == older_.end()) return nullptr;
    return &store_value(key, std::move(found->second.value), found->second.cost, generation_cost);
  }

  // Replaces the value of `key`, if it has one.
  const Value& store_value(const Key& key, Value value, uint64_t cost, uint64_t generation_cost) {
    erase_value(key);
    if (newer_cost_ >= generation_cost) start_generation();
    newer_cost_ += cost;
    return newer_.emplace(key, Entry{std::move(value), cost}).first->second.value;
  }

  void erase_value(const Key& key) {
    if (const auto entry = newer_.extract(key)) newer_cost_ -= entry.mapped().cost;
    if (const auto entry = older_.extract(key)) older_cost_ -= entry.mapped().cost;
  }

  void start_generation() {
    older_ = std::exchange(newer_, {});
    older_cost_ = std::exchange(newer_cost_, 0);
  }

  template <typename Visitor>
  void visit_values(Visitor visit) const {
    for (const auto& [key, entry] : newer_) visit(key, entry.value);
    for (const auto& [key, entry] : older_) visit(key, entry.value);
  }

  uint64_t get_total_cost() const { return newer_cost_ + older_cost_; }

 private:
  struct Entry {
    Value value;
    uint64_t cost;
  };

  absl::flat_hash_map<Key, Entry, Hash> newer_;
  absl::flat_hash_map<Key, Entry, Hash> older_;
  uint64_t newer_cost_ = 0;
  uint64_t older_cost_ = 0;
};

}  // namespace tgfs
