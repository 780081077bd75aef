// Asserts that a node applies each write once, independently of the ledger that ensures it.
#pragma once

#include "protocol/overlay/invariant.h"
#include "protocol/overlay/operation.h"

namespace tgfs {

class WriteRecord {
 public:
  // Called before the write with `number` starts. `session` is the node's newest state.
  Status add_write(const SessionState& session, uint64_t epoch, uint64_t number) {
    if (epoch > epoch_) {
      epoch_ = epoch;
      numbers_ = {};
    }
    if (epoch < epoch_ || numbers_.contains(number)) {
      return make_violation("write {} of epoch {} would start twice, or after its end", number, epoch);
    }
    numbers_.insert(number);
    // The operations before the first pending one have ended. Adding them keeps the set to a few ranges.
    if (!session.pending_operations.empty()) numbers_.insert_range(0, session.pending_operations.front());
    return {};
  }

 private:
  uint64_t epoch_ = 0;
  RangeSet numbers_;  // The operations of `epoch_` that must not start.
};

}  // namespace tgfs
