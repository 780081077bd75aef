#include "protocol/front_end/rank_claims.h"

namespace tgfs {

void RankClaims::add_claim(const QualifiedRank& rank, NodeId node, const RangeSet& indexes) {
  Claims& claims = claims_[rank];
  claims.indexes |= indexes;
  claims.nodes.insert(node);
}

RankConflict RankClaims::find_conflict(JobHistory& history, const RangeSet& missing_nodes) const {
  RankConflict conflict;
  for (const auto& [qualified_rank, claims] : claims_) {
    RangeSet nodes = claims.nodes;
    if (nodes.size() > 1) history.add_ambiguous_rank(qualified_rank.job_name, qualified_rank.rank, nodes);
    const JobObservations* job = history.find_job(qualified_rank.job_name);
    if (job != nullptr && job->ambiguous_ranks.contains(qualified_rank.rank))
      nodes |= job->claiming_nodes & missing_nodes;
    if (nodes.size() == 1) continue;
    conflict.indexes |= claims.indexes;
    conflict.nodes |= nodes;
  }
  return conflict;
}

}  // namespace tgfs
