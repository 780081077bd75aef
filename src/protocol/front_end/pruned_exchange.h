// An open that asks some of its targets first, and the others only if those do not suffice.
#pragma once

#include "protocol/overlay/coordinator.h"

namespace tgfs {

// Runs `open` on `first_nodes`. If `is_sufficient` then returns true, the coverage has no other target. The
// others are also asked after a third of the time, so that a silent node leaves them time to answer.
void start_pruned_exchange(Coordinator& coordinator, Exchange open, const RangeSet& first_nodes,
                           std::function<bool()> is_sufficient);

}  // namespace tgfs
