// A group's fixed membership.
#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "base/common/job_survey.h"
#include "base/common/undecided.h"
#include "base/selectors/options.h"
#include "base/sets/member_table.h"
#include "protocol/overlay/messages.h"

namespace tgfs {

// One measure of how much an open reached. A percentage quorum applies to each.
struct Share {
  uint64_t reached_count = 0;
  uint64_t missing_count = 0;
  std::string_view unit;
};

struct Membership {
  MemberTable table;
  RangeSet nodes;            // Those that have members.
  NodeArguments selections;  // For each node of which only some matches are members: their indexes there.
  Undecided undecided;
  std::vector<Share> shares;
  JobSurvey survey;
  bool is_contestable = false;              // See RankRecord.
  std::optional<NameTable> excluded_names;  // The matches that `where` rejected, if any.
  // Set if one open served several selectors: its membership, and the indexes of these members in that.
  std::shared_ptr<const Membership> source;
  RangeSet source_indexes;

  // For GroupService::save_group, which encodes `table` and `shares` itself.
  TGFS_FIELDS(nodes, selections, undecided, survey, is_contestable)
};

uint64_t count_storage_bytes(const Membership& membership);

// Returns the nodes of the members at `indexes`.
RangeSet find_nodes(const Membership& membership, const RangeSet& indexes);

// Counts a repeated name once.
FoldedSet fold_runs(std::span<const NameRun> runs);

// Returns the `table`, `nodes` and `selections` of the members of `parent` at `indexes`.
Membership select_indexes(const Membership& parent, const RangeSet& indexes);
// Returns the members of `parent` that are in `names`. Names that `parent` lacks are missing members.
Membership select_members(const Membership& parent, const NameSet& names);

// Returns EHOSTUNREACH if `quorum` is not met.
Status check_quorum(const Quorum& quorum, const Membership& membership);

}  // namespace tgfs
