#include "protocol/overlay/partial_result.h"

#include <algorithm>
#include <system_error>

namespace tgfs {

void add_failure(std::vector<Failure>& failures, Failure failure) {
  const auto has_same_cause = [&failure](const Failure& other) {
    return other.outcome == failure.outcome && other.error == failure.error;
  };
  auto existing = std::ranges::find_if(failures, has_same_cause);
  if (existing == failures.end() && failures.size() >= kMaxDistinctFailureCount) {
    failure.error.message = std::generic_category().message(failure.error.code);
    existing = std::ranges::find_if(failures, has_same_cause);
  }
  if (existing == failures.end()) {
    failures.push_back(std::move(failure));
    return;
  }
  existing->nodes |= failure.nodes;
  existing->members |= failure.members;
}

}  // namespace tgfs
