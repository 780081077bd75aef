// A cache of recently used byte strings, by digest, in the free part of a memory budget.
#pragma once

#include <mutex>
#include <optional>

#include "base/common/digest.h"
#include "base/common/generational_map.h"
#include "base/common/memory_budget.h"

namespace tgfs {

// Thread-safe. Also evicts when a reservation needs its memory.
class ContentCache final : private EvictableMemory {
 public:
  explicit ContentCache(std::shared_ptr<MemoryBudget> budget);
  ContentCache(const ContentCache&) = delete;
  ContentCache& operator=(const ContentCache&) = delete;
  ~ContentCache() override;

  std::optional<Bytes> find_content(const Digest& digest);
  void add_content(const Digest& digest, Bytes bytes);
  void clear();

 private:
  void evict_older_half() override;
  void release_evicted_bytes();  // Requires `mutex_`.

  std::shared_ptr<MemoryBudget> budget_;
  std::mutex mutex_;
  GenerationalMap<Digest, Bytes, DigestHash> contents_;
  uint64_t reserved_bytes_ = 0;
};

}  // namespace tgfs
