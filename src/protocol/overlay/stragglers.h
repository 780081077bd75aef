// The daemons from which an operation gets no response at present.
#pragma once

#include "base/sets/range_set.h"

namespace tgfs {

// An observation, not a verdict: the operation still awaits these daemons. See FailureDetector.
struct Stragglers {
  RangeSet silent;  // Nodes and relays whose hosts acknowledge nothing.
  RangeSet late;    // Nodes that leave a probe unanswered although their hosts acknowledge it.
  // Nodes without evidence of their own yet, below a relay that is silent or long overdue; and the latter
  // relays.
  RangeSet unobserved;

  bool empty() const { return silent.empty() && late.empty() && unobserved.empty(); }
  bool operator==(const Stragglers&) const = default;
  TGFS_FIELDS(silent, late, unobserved)
};

}  // namespace tgfs
