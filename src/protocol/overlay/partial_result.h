// The result of an operation on some of its nodes.
#pragma once

#include <string>
#include <vector>

#include "base/sets/member_table.h"
#include "base/sets/range_set.h"

namespace tgfs {

enum class Outcome : uint8_t { kOk, kFailed, kTimedOut, kUnknown, kOmitted };

struct Failure {
  Outcome outcome = Outcome::kFailed;  // With kOk, the members contribute but are undecided.
  Error error;
  RangeSet nodes;    // Nodes on which the whole operation failed.
  RangeSet members;  // Packed IDs of single members.

  TGFS_FIELDS(outcome, error, nodes, members)
};

// For the `contents` of one FirstReadResult.
inline constexpr uint32_t kMaxAttachedBytes = 256 << 10;

// The result of a FirstReadRequest on some of the nodes that the open's result covers.
struct FirstReadResult {
  RangeSet covered;
  std::vector<Failure> failures;
  std::optional<std::string> state;
  std::vector<std::string>
      contents;  // Some of those that `state` names by digest, for the front end's cache.

  TGFS_FIELDS(covered, failures, state, contents)
};

struct PartialResult {
  RangeSet covered;      // The nodes whose own replies `failures` and `state` hold.
  RangeSet unreachable;  // Nodes that refuse the sender's connections. They may have run the operation.
  std::vector<Failure> failures;
  std::optional<std::string> state;
  std::optional<FirstReadResult> first_read;

  TGFS_FIELDS(covered, unreachable, failures, state, first_read)
};

inline PartialResult widen_result(FirstReadResult result) {
  return {.covered = std::move(result.covered),
          .failures = std::move(result.failures),
          .state = std::move(result.state)};
}

// Beyond this many distinct failures in one result, further ones keep their errno value but share its
// message.
inline constexpr size_t kMaxDistinctFailureCount = 256;

// Adds `failure` to `failures`, joining it with one that has the same outcome and error.
void add_failure(std::vector<Failure>& failures, Failure failure);

}  // namespace tgfs
