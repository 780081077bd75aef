// What all reads of a front end share.
#pragma once

#include <memory>

#include "base/common/content_cache.h"
#include "base/common/memory_budget.h"
#include "protocol/front_end/large_reads.h"
#include "protocol/overlay/filter_jobs.h"

namespace tgfs {

struct ReadResources {
  FilterJobs filter_jobs;
  std::shared_ptr<MemoryBudget> budget;
  ParallelRunner run_tasks = run_serially;
  ContentCache cache{budget};
  LargeReads large_reads;
  uint64_t transit_bytes = 0;  // Requested by the batches in all fetchers' windows.
};

}  // namespace tgfs
