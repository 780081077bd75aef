// What all reads of a front end share.
#pragma once

#include <memory>

#include "base/common/content_cache.h"
#include "base/common/memory_budget.h"
#include "protocol/overlay/filter_jobs.h"

namespace tgfs {

// For open groups, pending reads, and the results that clients hold. With the cache and the contents in
// transit, it keeps a front end below 256 MiB. It holds one content of kMaxReadBytes together with its base64
// form.
inline constexpr uint64_t kFrontEndBudgetBytes = uint64_t{176} << 20;
inline constexpr size_t kContentCacheBytes = size_t{32} << 20;

struct ReadResources {
  FilterJobs filter_jobs;
  std::shared_ptr<MemoryBudget> budget;
  ContentCache cache{kContentCacheBytes};
  uint64_t transit_bytes = 0;  // Requested by the batches in all fetchers' windows.
};

}  // namespace tgfs
