// The choice of the suspects of a hung job.
#pragma once

#include "tgfs/diagnosis/mismatches.h"

namespace tgfs::diagnosis {

// Returns the ranks that the others wait for, the most likely cause first. Returns none without evidence.
std::vector<Culprits> select_suspects(const std::vector<RankGroup>& groups, const WaitGraph& graph);

// Whether `suspect` is deadlocked, stopped, exited or in a loop, so that no input from outside ends its wait.
bool is_stuck_permanently(const std::vector<RankGroup>& groups, const Culprits& suspect);

// Returns a group that may be working between its polls, or null. A loop that counts or times its polls is a
// wait only if the suspect is stuck permanently.
const RankGroup* find_unexplained_pollers(const std::vector<RankGroup>& groups,
                                          const Culprits& first_suspect);

}  // namespace tgfs::diagnosis
