// Gives each member of a group exactly one outcome in an operation.
#pragma once

#include <array>
#include <vector>

#include "protocol/front_end/membership.h"
#include "protocol/overlay/coordinator.h"

namespace tgfs {

inline constexpr size_t kOutcomeCount = static_cast<size_t>(Outcome::kOmitted) + 1;

class Accounting {
 public:
  // Derives the outcomes by subtraction: a member is `ok` only if its node is covered and names no failure
  // for it.
  Accounting(const Membership& membership, const Roster& roster, const Coverage& coverage, Duration timeout,
             bool is_write);

  // Gives `outcome` to those of the members at `indexes` that are still `ok`. With kOk they contribute, but
  // are undecided.
  void exclude_members(const RangeSet& indexes, Outcome outcome, Error error);

  const Membership& get_membership() const { return membership_; }
  const RangeSet& get_members(Outcome outcome) const { return members_.at(static_cast<size_t>(outcome)); }
  const std::vector<ErrorRecord>& get_errors() const { return errors_; }
  bool is_complete() const;
  // Invariant: the outcomes partition the membership, and every member that is not `ok` has a cause.
  Status check_partition() const;

 private:
  RangeSet find_indexes(const RangeSet& nodes, const RangeSet& packed_member_ids = {}) const;
  void exclude_failed_nodes(const RangeSet& nodes, Outcome down_outcome, Outcome other_outcome,
                            const Error& default_error);

  const Membership& membership_;
  const Roster& roster_;
  std::array<RangeSet, kOutcomeCount> members_;
  std::vector<ErrorRecord> errors_;
};

}  // namespace tgfs
