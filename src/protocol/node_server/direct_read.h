// The short path of a read of stacks that are all at hand, as those of sleeping threads are. It needs none of
// the state of node_read.h (journal/working-set.md).
#pragma once

#include <span>

#include "protocol/node_server/node_read.h"

namespace tgfs {

// Returns false, without a result, if the read needs `start_node_read`. `members` are generated files, and a
// read of one changes no later read.
bool try_direct_read(NodeResources& resources, const OperationContext& context, const ByteRange& range,
                     std::span<const EntryPointer> members, Filter& filter);

}  // namespace tgfs
