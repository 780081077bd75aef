// The choice of the suspects of a hung job.
#pragma once

#include "tgfs/diagnosis/mismatches.h"

namespace tgfs::diagnosis {

// Returns the ranks that the others wait for, the most likely cause first. Returns none without evidence.
std::vector<Culprits> select_suspects(const std::vector<RankGroup>& groups, const WaitGraph& graph);

// Returns a group that may be working between its polls, or null. A loop that counts or times its polls is a
// wait only if another rank is the cause.
const RankGroup* find_unexplained_pollers(const std::vector<RankGroup>& groups,
                                          const Culprits& first_suspect);

}  // namespace tgfs::diagnosis
