#include "protocol/node_server/node_result.h"

namespace tgfs {

std::vector<Failure> collect_failures(NodeId node, std::span<const Result<Bytes>> results, bool is_write) {
  std::vector<Failure> failures;
  for (uint32_t index = 0; index < results.size(); ++index) {
    if (results[index]) continue;
    Failure failure{.error = results[index].error(),
                    .members = RangeSet::from_value(pack_member_id({node, index}))};
    const int code = failure.error.code;
    // Invariant: a write is `failed` only if it never takes effect. A call that has started may complete
    // after the deadline, so it is `unknown`; `code` still tells the two apart.
    if (code == kNotStartedCode) failure.error.code = ETIMEDOUT;
    if (is_write && (code == ETIMEDOUT || code == EINPROGRESS)) failure.outcome = Outcome::kUnknown;
    if (!is_write && (failure.error.code == ETIMEDOUT || code == EINPROGRESS))
      failure.outcome = Outcome::kTimedOut;
    add_failure(failures, std::move(failure));
  }
  return failures;
}

}  // namespace tgfs
