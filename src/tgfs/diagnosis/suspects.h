// The choice of the suspects of a hung job.
#pragma once

#include "tgfs/diagnosis/mismatches.h"

namespace tgfs::diagnosis {

// Returns the ranks that the others wait for, the most likely cause first. Returns none without evidence.
std::vector<Culprits> select_suspects(const std::vector<RankGroup>& groups, const WaitGraph& graph);

}  // namespace tgfs::diagnosis
