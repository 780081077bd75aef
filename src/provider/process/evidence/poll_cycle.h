// Finds the states through which a polling loop cycles, as one that tests each request of an array does.
#pragma once

#include "provider/process/evidence/state_history.h"

namespace tgfs::process {

class PollCycle {
 public:
  // Returns whether `frames` is a state of the cycle: one of the first round, or one that preceded the
  // recurrence of a state of the cycle. `round` never decreases.
  bool add_sample(uint32_t round, const StateSample& frames);
  size_t count_bytes() const;

 private:
  std::map<uint64_t, uint32_t> first_rounds_;  // By the digest of a state.
  uint32_t end_round_ = 0;                     // The states of earlier rounds are in the cycle.
};

}  // namespace tgfs::process
