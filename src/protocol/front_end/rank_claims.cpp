#include "protocol/front_end/rank_claims.h"

namespace tgfs {

void RankClaims::add_claim(const QualifiedRank& rank, NodeId node, const RangeSet& indexes) {
  Claims& claims = claims_[rank];
  claims.indexes |= indexes;
  claims.nodes.insert(node);
}

RangeSet RankClaims::collect_indexes() const {
  RangeSet indexes;
  for (const auto& [qualified_rank, claims] : claims_) indexes |= claims.indexes;
  return indexes;
}

RankConflict RankClaims::find_conflict(JobHistory& history, const RangeSet& answering_nodes,
                                       const RangeSet& missing_nodes) const {
  RankConflict conflict;
  for (const auto& [qualified_rank, claims] : claims_) {
    RangeSet nodes = claims.nodes;
    if (nodes.size() > 1) history.add_ambiguous_rank(qualified_rank.job_name, qualified_rank.rank, nodes);
    JobObservations* job = history.find_job(qualified_rank.job_name);
    if (job != nullptr && nodes.size() == 1 && answering_nodes.includes(job->claiming_nodes))
      job->ambiguous_ranks -= RangeSet::from_range(qualified_rank.rank, uint64_t{qualified_rank.rank} + 1);
    if (job != nullptr && job->ambiguous_ranks.contains(qualified_rank.rank))
      nodes |= job->claiming_nodes & missing_nodes;
    if (nodes.size() == 1) continue;
    conflict.nodes_by_rank[qualified_rank] = nodes;
    if (claims.indexes.empty()) continue;
    conflict.indexes |= claims.indexes;
    conflict.nodes |= nodes;
  }
  return conflict;
}

}  // namespace tgfs
