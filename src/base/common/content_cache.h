// A cache of recently used byte strings, by digest, in the free part of a memory budget.
#pragma once

#include <mutex>
#include <optional>
#include <unordered_map>

#include "base/common/digest.h"
#include "base/common/memory_budget.h"

namespace tgfs {

// Thread-safe. Two generations: the older one is dropped when the newer one is full, or a reservation needs
// its memory.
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
  struct Generation {
    std::unordered_map<Digest, Bytes, DigestHash> contents;
    uint64_t byte_count = 0;
  };

  void evict_older_half() override;
  void start_generation();  // Requires `mutex_`.

  std::shared_ptr<MemoryBudget> budget_;
  std::mutex mutex_;
  Generation newer_;
  Generation older_;
};

}  // namespace tgfs
