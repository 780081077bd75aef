// The daemons from which an operation gets no response at present.
#pragma once

#include "base/sets/range_set.h"

namespace tgfs {

// An observation, not a verdict: the operation still awaits these daemons. See FailureDetector.
struct Stragglers {
  RangeSet silent;  // Nodes and relays whose hosts acknowledge nothing.
  RangeSet late;    // Nodes that leave a probe unanswered although their hosts acknowledge it.

  bool empty() const { return silent.empty() && late.empty(); }
  bool operator==(const Stragglers&) const = default;
  TGFS_FIELDS(silent, late)
};

}  // namespace tgfs
