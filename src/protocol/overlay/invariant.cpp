#include "protocol/overlay/invariant.h"

namespace tgfs {

Status add_covered_nodes(RangeSet& covered, const PartialResult& result) {
  const RangeSet overlap = covered & result.covered;
  covered |= result.covered;
  if (!overlap.empty()) return make_violation("two results cover the node with ID {}", overlap.front());
  for (const Failure& failure : result.failures) {
    if (failure.nodes.empty() && failure.members.empty() && failure.error.code == kViolationCode) {
      return tl::unexpected(failure.error);
    }
    bool is_covered = result.covered.includes(failure.nodes);
    for (const Range& members : failure.members.get_ranges()) {
      is_covered = is_covered && result.covered.contains(unpack_member_id(members.begin).node);
    }
    if (!is_covered) return make_violation("a result has a failure of a node that it does not cover");
  }
  return {};
}

}  // namespace tgfs
