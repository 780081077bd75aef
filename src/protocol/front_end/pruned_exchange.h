// An open that asks some of its targets first, and the others only if they can change its result.
#pragma once

#include "protocol/front_end/job_locator.h"

namespace tgfs {

struct PruningHandlers {
  // Returns whether the replies so far have exactly one claim of each selected rank.
  std::function<bool()> has_all_ranks;
  // Precedes the exchange's `on_done` if targets were not asked. The coverage does not have them.
  std::function<void(const RangeSet& unasked_nodes)> on_pruned;
};

// Runs `open` on the nodes of `location`, and on those that its claim check does not clear. All others are
// asked if a rank is still absent then, or after a third of the time, which a silent node may take.
void start_pruned_exchange(Coordinator& coordinator, JobLocator& locator, const JobLocation& location,
                           Exchange open, PruningHandlers handlers);

}  // namespace tgfs
