// Finds the ambiguous ranks among members whose names do not show their rank.
#pragma once

#include "protocol/front_end/job_history.h"
#include "protocol/front_end/membership.h"

namespace tgfs {

struct RankConflict {
  RangeSet indexes;  // Of the members.
  RangeSet nodes;
  Error cause{ENOTUNIQ, "ambiguous: more than one node has claimed the rank"};
  std::map<QualifiedRank, RangeSet> nodes_by_rank;  // Also of the ambiguous ranks that have no index.
};

class RankClaims {
 public:
  // `indexes` are those of the members of `node` that belong to `rank`. They are empty if `where` has
  // rejected the match.
  void add_claim(const QualifiedRank& rank, NodeId node, const RangeSet& indexes);
  // Also counts the earlier claims of `missing_nodes` in `history`, and updates it.
  RankConflict find_conflict(JobHistory& history, const RangeSet& answering_nodes,
                             const RangeSet& missing_nodes) const;
  // Returns those of all claims.
  RangeSet collect_indexes() const;

 private:
  struct Claims {
    RangeSet indexes;
    RangeSet nodes;
  };

  std::map<QualifiedRank, Claims> claims_;
};

}  // namespace tgfs
