// The state of an OpenOperation: one OpenRecord for each node. The records of a job differ only in their
// ranks, so the state holds what they share once, and a regular placement takes constant space.
#pragma once

#include <functional>
#include <span>

#include "protocol/overlay/operation.h"

namespace tgfs {

std::string encode_open_state(NodeId node, OpenRecord record);
Result<std::string> merge_open_states(std::span<const std::string_view> states);
Status for_each_open_record(std::string_view state,
                            const std::function<void(NodeId node, const OpenRecord& record)>& visit);

}  // namespace tgfs
