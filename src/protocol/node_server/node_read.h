// One read of a node's members: passes their contents through the filter, within the node's memory budget.
#pragma once

#include <memory>

#include "protocol/node_server/node_result.h"
#include "protocol/node_server/query_client.h"
#include "protocol/overlay/filter_jobs.h"

namespace tgfs {

// Shared by the operations of a node server, which it outlives.
struct NodeResources {
  Environment& environment;
  NodeResultHandler& handler;
  QueryClient& queries;
  std::shared_ptr<MemoryBudget> budget;
  FilterJobs filter_jobs;
};

void start_node_read(NodeResources& resources, const OperationContext& context, ReadOperation&& operation,
                     std::shared_ptr<const std::vector<EntryPointer>> members,
                     std::shared_ptr<Filter> filter);

}  // namespace tgfs
