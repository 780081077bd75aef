// Ends the nodes' wait for slow members before the deadline that their request gave them. The nodes then
// respond with their other members. Each call does nothing once the exchange `id` has ended.
#pragma once

#include "protocol/overlay/coordinator.h"

namespace tgfs {

// For `stragglers=skip`.
void skip_stuck_members(Coordinator& coordinator, GatherId id, uint64_t operation_number);
// The members that are still pending get `cause`. The exchange ends at `end_time` at the latest.
void expire_members(Coordinator& coordinator, GatherId id, uint64_t operation_number, Error cause,
                    TimePoint end_time);

}  // namespace tgfs
