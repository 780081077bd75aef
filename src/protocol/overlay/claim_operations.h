// The operations from which the front end learns which nodes an open can leave out. See journal/pruning.md.
#pragma once

#include "base/sets/member_table.h"
#include "protocol/overlay/rank_record.h"

namespace tgfs {

// Lists the claims of all jobs. State: concatenated NodeClaims values.
struct ClaimSurveyOperation {};

struct SurveyedJob {
  // The base of the runs is 0. A process that could not be examined claims every rank.
  JobClaims claims;
  bool has_unique_name = false;  // As in JobRanks.

  TGFS_FIELDS(claims, has_unique_name)
};

struct NodeClaims {
  NodeId node = kNoNode;
  std::vector<SurveyedJob> jobs;

  TGFS_FIELDS(node, jobs)
};

struct ClaimQuery {
  std::string job_name;
  RangeSet ranks;

  bool operator==(const ClaimQuery&) const = default;
  TGFS_FIELDS(job_name, ranks)
};

// State: a ClaimMatches value of each node that may claim a rank of any query, concatenated.
struct ClaimCheckOperation {
  std::vector<ClaimQuery> queries;

  TGFS_FIELDS(queries)
};

struct ClaimMatches {
  NodeId node = kNoNode;
  RangeSet query_indexes;

  TGFS_FIELDS(node, query_indexes)
};

}  // namespace tgfs
