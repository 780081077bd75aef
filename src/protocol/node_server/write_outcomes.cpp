#include "protocol/node_server/write_outcomes.h"

#include <algorithm>

namespace tgfs {

void WriteOutcomes::record_start(const OperationContext& context, const WriteOperation& write) {
  if (write.tag.id == 0) return;
  Group& group = groups_[write.files.group];
  if (group.writes.size() == kMaxWriteCount) {
    group.max_dropped_operation = std::max(group.max_dropped_operation, group.writes.front().operation);
    group.writes.erase(group.writes.begin());
  }
  group.writes.push_back({write.tag.id, context.number});
  running_groups_[{context.epoch, context.number}] = write.files.group;
}

void WriteOutcomes::record_end(const OperationContext& context, const NodeResult& result) {
  const auto group = groups_.find(running_groups_.extract({context.epoch, context.number}).mapped());
  if (group == groups_.end()) return;
  std::vector<Write>& writes = group->second.writes;
  const auto write = std::ranges::find(writes, context.number, &Write::operation);
  if (write != writes.end()) write->failures = result.failures;
}

NodeResult WriteOutcomes::find_outcomes(NodeId node, const WriteOperation& recovery, bool has_group) const {
  const auto fail_node = [node](Outcome outcome, std::string_view cause) {
    const Error error{ECONNRESET, fmt::format("the front end was lost, and {}", cause)};
    return NodeResult{
        .failures = {{.outcome = outcome, .error = error, .nodes = RangeSet::from_value(node)}}};
  };
  if (!has_group) return fail_node(Outcome::kUnknown, "the node server has restarted");
  if (const auto group = groups_.find(recovery.files.group); group != groups_.end()) {
    const std::vector<Write>& writes = group->second.writes;
    if (const auto write = std::ranges::find(writes, recovery.tag.id, &Write::id); write != writes.end()) {
      return write->failures ? NodeResult{.failures = *write->failures}
                             : fail_node(Outcome::kUnknown, "the write is still running");
    }
    if (group->second.max_dropped_operation > recovery.tag.previous_operation)
      return fail_node(Outcome::kUnknown, "later writes have replaced the node's record");
  }
  return fail_node(Outcome::kFailed, "the write had not reached the node");
}

void WriteOutcomes::retain_groups(const RangeSet& open_groups) {
  std::erase_if(groups_, [&](const auto& entry) { return !open_groups.contains(entry.first); });
}

}  // namespace tgfs
