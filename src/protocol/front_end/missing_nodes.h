// The nodes whose answer an open, lookup or listing lacks.
#pragma once

#include "base/common/undecided.h"
#include "protocol/overlay/coordinator.h"

namespace tgfs {

// Returns the nodes that replied without an error.
RangeSet find_answering_nodes(const Coverage& coverage);

// Returns those of `targets` that did not reply, or replied with an error.
Undecided find_missing_nodes(const Roster& roster, const RangeSet& targets, const Coverage& coverage);

// Returns the error with which a node refused the path, such as EISDIR. Where no node has a match, that is
// the operation's error. A node whose walk of the path timed out has not answered.
std::optional<Error> find_refusal(const Roster& roster, const RangeSet& targets, const Coverage& coverage);

}  // namespace tgfs
