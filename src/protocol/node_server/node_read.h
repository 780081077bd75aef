// One read of a node's members: passes their contents through the filter, within the node's memory budget.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "protocol/node_server/node_result.h"
#include "protocol/node_server/query_client.h"
#include "protocol/overlay/filter_jobs.h"

namespace tgfs {

// A step of a regular expression takes a few nanoseconds, and nearly every search needs far fewer than its
// bound.
inline constexpr uint64_t kMaxEventLoopSearchSteps = uint64_t{16} << 20;

// Whether searching `contents` may take too long for the event loop.
bool needs_search_thread(std::span<const Result<Bytes>> contents, uint64_t max_steps_per_byte);

// Limits the read buffers of each file system to half of a node's budget, because a hung one keeps them.
// Thread-safe.
class DeviceBudgets {
 public:
  DeviceBudgets(const MemoryBudget& budget, uint64_t address_space_bytes);

  std::shared_ptr<MemoryBudget> get_budget(uint64_t device_id);

 private:
  uint64_t limit_bytes_;
  std::mutex mutex_;
  std::map<uint64_t, std::shared_ptr<MemoryBudget>> budgets_;
};

// Shared by the operations of a node server, which it outlives.
struct NodeResources {
  Environment& environment;
  NodeResultHandler& handler;
  QueryClient& queries;
  std::shared_ptr<MemoryBudget> budget;
  FilterJobs filter_jobs;
  std::shared_ptr<DeviceBudgets> device_budgets =
      std::make_shared<DeviceBudgets>(*budget, environment.get_address_space_limit());
};

void start_node_read(NodeResources& resources, const OperationContext& context, ReadOperation&& operation,
                     std::shared_ptr<const std::vector<EntryPointer>> members,
                     std::shared_ptr<Filter> filter);

}  // namespace tgfs
