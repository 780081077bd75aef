// Run-time assertions of the protocol's invariants, in every build. A violation fails its operation, not the
// daemon: a parent would repeat the work of a relay that aborted, and the session is a user's only view of a
// job.
#pragma once

#include "base/common/event_log.h"
#include "protocol/overlay/partial_result.h"

namespace tgfs {

inline constexpr int kViolationCode = ENOTRECOVERABLE;

template <typename... Arguments>
tl::unexpected<Error> make_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  const std::string violation = fmt::format(format, std::forward<Arguments>(arguments)...);
  log_event("an invariant of the protocol is violated: {}", violation);
  return make_error(kViolationCode,
                    "internal error, please report it: an invariant of the protocol is violated: {}",
                    violation);
}

// Returns the failure that carries `violation` to the front end. Unlike any other, it names no node or
// member.
inline Failure make_violation_failure(Error violation) {
  return {.outcome = Outcome::kUnknown, .error = std::move(violation)};
}

// Invariant: each node is covered at most once, and a result has failures only of nodes that it covers. Adds
// the nodes of `result` to `covered`. Also returns a violation that another daemon found.
Status add_covered_nodes(RangeSet& covered, const PartialResult& result);

}  // namespace tgfs
