// The processes behind a rank that several nodes claim.
#pragma once

#include "tgfs/stacks/options.h"
#include "tgfs/stacks/report.h"

namespace tgfs::stacks {

// Replaces the message of each such problem in `report` by the hosts and PIDs of its first candidates.
void name_rank_candidates(client::Session& session, const Options& options, Report& report);

}  // namespace tgfs::stacks
