#include "protocol/front_end/missing_nodes.h"

namespace tgfs {

RangeSet find_answering_nodes(const Coverage& coverage) {
  RangeSet nodes = coverage.covered;
  for (const Failure& failure : coverage.failures) nodes -= failure.nodes;
  return nodes;
}

Undecided find_missing_nodes(const Roster& roster, const RangeSet& targets, const Coverage& coverage) {
  Undecided undecided;
  RangeSet missing_nodes = targets - coverage.covered;
  for (const Failure& failure : coverage.failures) {
    const RangeSet nodes = failure.nodes & targets;
    missing_nodes |= nodes;
    undecided.causes.push_back({.nodes = roster.format_names(nodes), .error = failure.error});
  }
  undecided.missing_nodes = {missing_nodes.size(), roster.format_names(missing_nodes)};
  return undecided;
}

std::optional<Error> find_refusal(const Roster& roster, const RangeSet& targets, const Coverage& coverage) {
  for (const Failure& failure : coverage.failures) {
    if (failure.error.code == ETIMEDOUT || failure.error.code == EINPROGRESS) continue;
    // Invariant: "not found" needs the response of every node.
    if (failure.error.code == ENOENT && !failure.nodes.includes(targets)) continue;
    Error error = failure.error;
    if (failure.nodes.includes(targets)) return error;
    error.message += fmt::format(" (on {})", roster.format_names(failure.nodes & targets));
    if (const RangeSet silent_nodes = targets - coverage.covered; !silent_nodes.empty())
      error.message += "; missing nodes: " + roster.format_names(silent_nodes);
    return error;
  }
  return std::nullopt;
}

}  // namespace tgfs
