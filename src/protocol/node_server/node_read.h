// One read of a node's members: passes their contents through the filter, within the node's memory budget.
#pragma once

#include <functional>
#include <memory>

#include "filter/filter.h"
#include "protocol/node_server/query_client.h"
#include "protocol/overlay/filter_jobs.h"

namespace tgfs {

// Reads `file` as the call `index` of a batch. Worker threads may call it.
using MemberReader =
    std::function<Result<Bytes>(SuspendedReads& reads, size_t index, Entry& file, Blocking blocking)>;

struct MappedMembers {
  CallScheduler::Results contents;  // Only for their errors.
  std::string state;
  std::vector<RetainedContent> retained;
};

// Shared by the reads of a node server, which it outlives.
struct NodeReadResources {
  Environment& environment;
  FilterJobs filter_jobs;
  std::shared_ptr<MemoryBudget> budget;
};

struct NodeReadParameters {
  using Members = std::vector<EntryPointer>;

  NodeId node = kNoNode;
  TimePoint deadline;
  std::shared_ptr<const Members> members;
  ByteRange range;
  std::string filter_name;
  std::shared_ptr<Filter> filter;
  // Applies `reader` to the file of each of some of the members, until `deadline`.
  std::function<void(std::shared_ptr<const Members>, MemberReader reader,
                     std::function<void(CallScheduler::Results)>)>
      run_batch;
  // Called once, possibly before start_node_read returns.
  std::function<void(Result<MappedMembers>)> on_done;
};

void start_node_read(NodeReadResources& resources, NodeReadParameters parameters);

}  // namespace tgfs
