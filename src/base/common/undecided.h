// What an open, lookup, listing, read or write could not decide. A result is complete only without any of it.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/common/codec.h"

namespace tgfs {

struct FoldedSet {
  uint64_t count = 0;
  std::string names;

  TGFS_FIELDS(count, names)
};

// One cause in a result. `members` and `nodes` are folded names.
struct ErrorRecord {
  std::string members;  // Empty if the cause concerns no known member.
  std::string nodes;
  Error error;

  TGFS_FIELDS(members, nodes, error)
};

// Returns "ERRNO: MEMBERS on NODES: MESSAGE", without control characters.
std::string format_error_record(const ErrorRecord& record);

struct Undecided {
  FoldedSet missing_nodes;    // They did not answer, or answered with an error.
  FoldedSet missing_members;  // They are named or implied, and neither a member nor rejected by `where`.
  std::vector<ErrorRecord> causes;

  bool empty() const { return missing_nodes.count == 0 && missing_members.count == 0 && causes.empty(); }
  TGFS_FIELDS(missing_nodes, missing_members, causes)
};

// Returns one line that names everything in `undecided`.
std::string format_undecided(const Undecided& undecided);

// Returns the error of a search without a match, whose message starts with `description`. It is ENOENT only
// if nothing in `undecided` can hide a match.
tl::unexpected<Error> make_no_match_error(std::string_view description, const Undecided& undecided);

}  // namespace tgfs
