// What all reads of a front end share.
#pragma once

#include <memory>

#include "base/common/content_cache.h"
#include "base/common/memory_budget.h"
#include "base/common/parallel.h"
#include "protocol/front_end/large_reads.h"
#include "protocol/front_end/membership_cache.h"
#include "protocol/overlay/filter_jobs.h"

namespace tgfs {

// Many distinct contents take several times the memory of their states, and are counted state by state.
inline bool has_few_contents(uint64_t state_bytes, uint64_t member_count) {
  return state_bytes <= 2 * member_count;
}

struct ReadResources {
  FilterJobs filter_jobs;
  std::shared_ptr<MemoryBudget> budget;
  ParallelRunner run_tasks = run_serially;
  ContentCache cache{budget};
  MembershipCache memberships{budget};
  LargeReads large_reads;
  uint64_t transit_bytes = 0;  // Requested by the batches in all fetchers' windows.
};

}  // namespace tgfs
