// The choice of the suspects of a hung job.
#pragma once

#include "tgfs/diagnosis/diagnosis.h"
#include "tgfs/diagnosis/rank_state.h"

namespace tgfs::diagnosis {

// Ranks with one state at one position.
struct RankGroup {
  RangeSet ranks;
  Finding finding;          // Of one class of the group. Its chain is empty for ranks that exited.
  RangeSet lock_owners;     // The ranks whose locks these ranks wait for.
  bool has_traffic = true;  // In every class of the group.
  bool holds_awaited_lock = false;

  bool has_exited() const { return finding.chain.empty(); }
};

// The result points into `observation`.
std::vector<RankGroup> group_ranks(const Observation& observation);

// Returns the groups that the others wait for, the most likely cause first. Returns none if the evidence
// fits several groups equally, as in a symmetric deadlock.
std::vector<RankGroup> select_suspects(const std::vector<RankGroup>& groups);

}  // namespace tgfs::diagnosis
