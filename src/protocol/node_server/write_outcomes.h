// The outcomes of each open group's latest writes. Unlike the ledger, they outlast the front end that sent
// the writes. See journal/front-end-replacement.md.
#pragma once

#include <map>

#include "protocol/node_server/node_result.h"
#include "protocol/overlay/operation.h"

namespace tgfs {

class WriteOutcomes {
 public:
  static constexpr size_t kMaxWriteCount = 16;  // For each group.

  void record_start(const OperationContext& context, const WriteOperation& write);
  bool is_running(const OperationContext& context) const {
    return running_groups_.contains({context.epoch, context.number});
  }
  void record_end(const OperationContext& context, const NodeResult& result);
  // Returns the outcomes of the write that `recovery` names. The caller refuses that write from now on.
  // Without `has_group`, this node server has lost the members.
  NodeResult find_outcomes(NodeId node, const WriteOperation& recovery, bool has_group) const;
  void retain_groups(const RangeSet& open_groups);

 private:
  struct Write {
    uint64_t id = 0;
    uint64_t operation = 0;
    std::optional<std::vector<Failure>> failures;  // Empty while it runs.
  };

  struct Group {
    std::vector<Write> writes;
    uint64_t max_dropped_operation = 0;
  };

  std::map<uint64_t, Group> groups_;
  std::map<std::pair<uint64_t, uint64_t>, uint64_t> running_groups_;  // By epoch and operation number.
};

}  // namespace tgfs
