// Runs operations on one node's tree, and holds that node's members of each open group.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "filter/factory.h"
#include "protocol/node_server/call_scheduler.h"
#include "protocol/node_server/expansion.h"
#include "protocol/node_server/node_read.h"
#include "protocol/node_server/query_client.h"
#include "protocol/overlay/operation.h"
#include "protocol/overlay/partial_result.h"

namespace tgfs {

struct OperationContext {
  NodeId node = kNoNode;
  uint64_t number = 0;
  TimePoint deadline;
  std::string_view argument;  // This node's argument, or empty. Valid until the `run_operation` call returns.
};

struct NodeResult {
  std::vector<Failure> failures;  // Of single members.
  std::optional<std::string> state;
  std::vector<RetainedContent> retained;
};

class OperationRunner {
 public:
  // Called once. An error applies to the whole node; for a write, it means that no member was changed.
  using Completion = std::function<void(Result<NodeResult>)>;

  OperationRunner(CallScheduler& scheduler, QueryClient& queries, NodeReadResources read_resources,
                  NodeTree tree, std::shared_ptr<PluginSource> plugins);

  void run_operation(const OperationContext& context, LookupOperation operation, Completion on_done);
  void run_operation(const OperationContext& context, const OpenOperation& operation, Completion on_done);
  void run_operation(const OperationContext& context, ReadOperation operation, Completion on_done);
  void run_operation(const OperationContext& context, WriteOperation operation, Completion on_done);

  bool has_members(uint64_t group) const;
  // Releases the members of every group that is not in `open_groups`.
  void retain_groups(const RangeSet& open_groups);
  void stop_idle_plugins(TimePoint now) { filters_.stop_idle_plugins(now); }

 private:
  using Members = std::vector<EntryPointer>;

  Result<std::shared_ptr<const Members>> select_members(uint64_t group, std::string_view argument) const;

  CallScheduler& scheduler_;
  QueryClient& queries_;
  NodeReadResources read_resources_;
  std::shared_ptr<const NodeTree> tree_;
  FilterFactory filters_;
  std::map<uint64_t, std::shared_ptr<Members>> groups_;
};

}  // namespace tgfs
