// Measures when some nodes have processed the requests that were sent to them earlier.
#pragma once

#include "protocol/overlay/coordinator.h"

namespace tgfs {

// Sends a lookup of the root to a sample of `nodes`. It follows earlier requests on the same links and event
// loops. `on_done` runs once, when most of the sample has answered, or the exchange has ended.
GatherId start_probe(Coordinator& coordinator, const RangeSet& nodes, std::function<void()> on_done);

}  // namespace tgfs
