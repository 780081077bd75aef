// The choice of the rank among the processes that inherited its environment.
#pragma once

#include "provider/process/identity/process_table.h"

namespace tgfs::process {

// Sets `is_rank` in at most one record for each job and rank.
void select_ranks(ProcessTable& table);

}  // namespace tgfs::process
