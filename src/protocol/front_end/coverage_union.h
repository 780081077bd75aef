// The coverage of an operation that several exchanges bring to disjoint nodes.
#pragma once

#include "protocol/overlay/coordinator.h"

namespace tgfs {

// `targets` are those of the whole operation.
inline void add_coverage(Coverage& coverage, Coverage part, const RangeSet& targets) {
  if (part.violation) coverage = make_violated_coverage(targets, *part.violation);
  if (coverage.violation) return;
  coverage.covered |= part.covered;
  coverage.unreachable |= part.unreachable;
  coverage.skipped |= part.skipped;
  for (Failure& failure : part.failures) add_failure(coverage.failures, std::move(failure));
}

}  // namespace tgfs
