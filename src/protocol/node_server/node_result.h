// An operation's parameters and result on one node.
#pragma once

#include <span>

#include "base/common/memory_budget.h"
#include "filter/filter.h"
#include "protocol/node_server/call_scheduler.h"
#include "protocol/overlay/partial_result.h"

namespace tgfs {

struct OperationContext {
  NodeId node = kNoNode;
  uint64_t epoch = 0;
  uint64_t number = 0;
  TimePoint deadline;
  std::string_view argument;  // This node's argument, or empty. Valid until the `run_operation` call returns.
};

struct NodeResult {
  std::vector<Failure> failures;  // Of single members.
  std::optional<std::string> state;
  std::vector<RetainedContent> retained;

  // The node keeps all retained contents until the read ends, so one of them can hold `memory`, if any.
  void hold_reservation(SharedReservation memory) {
    if (memory && !retained.empty())
      retained.back().bytes = attach_reservation(std::move(retained.back().bytes), std::move(memory));
  }
};

class NodeResultHandler {
 public:
  virtual ~NodeResultHandler() = default;
  // Called once for each operation, possibly before the call that starts it returns. An error applies to the
  // whole node; for a write, it means that no member was changed.
  virtual void finish_operation(const OperationContext& context, Result<NodeResult>&& result) = 0;
};

std::vector<Failure> collect_failures(NodeId node, std::span<const Result<Bytes>> results, bool is_write);

}  // namespace tgfs
