// Reads the union of several selections of one group in one round trip, and gives each read its part.
#pragma once

#include "protocol/front_end/member_operations.h"

namespace tgfs {

struct BatchedRead {
  ReadParameters parameters;
  // Gets the results of some of the read's nodes. The nodes retain their contents until `on_end` is called.
  std::function<void(std::vector<PartialResult> known_results, std::function<void()> on_end)> complete_read;
};

// `reads` have one operation and one Membership::source, and the first has the earliest deadline.
// `on_replies` runs at the end of the round trip.
void start_read_batch(Coordinator& coordinator, const std::shared_ptr<MemoryBudget>& budget,
                      std::vector<BatchedRead> reads, std::function<void()> on_replies);

}  // namespace tgfs
