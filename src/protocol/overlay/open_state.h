// The state of an OpenOperation: one OpenRecord for each node. The records of a job differ only in their
// ranks, so the state holds what they share once, and a regular placement takes constant space.
#pragma once

#include <functional>
#include <span>

#include "base/common/digest.h"
#include "protocol/overlay/operation.h"

namespace tgfs {

std::string encode_open_state(NodeId node, OpenRecord record);
Result<std::string> merge_open_states(std::span<const std::string_view> states);
// Adds a digest of each node's record to `sum`, which so does not depend on how the tree grouped them.
Status add_open_state_digest(std::string_view state, Digest& sum);

// Consecutive nodes whose records differ only in the first number of their first run of members.
struct OpenSpan {
  NodeId first_node = 0;
  uint32_t node_count = 1;
  uint64_t number_step = 0;     // From each node to the next, modulo 2^64.
  bool repeats_record = false;  // It differs from the previous span's only in that run's start and length.
};

// `record` is that of the span's first node. `visit` may change that first number.
Status for_each_open_span(std::string_view state,
                          const std::function<void(const OpenSpan& span, OpenRecord& record)>& visit);
Status for_each_open_record(std::string_view state,
                            const std::function<void(NodeId node, const OpenRecord& record)>& visit);

}  // namespace tgfs
