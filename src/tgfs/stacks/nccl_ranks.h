// The ranks of the processes that NCCL reports.
#pragma once

#include "base/evidence/communication.h"
#include "client/client.h"
#include "tgfs/stacks/options.h"

namespace tgfs::stacks {

// Sets the rank of each outlier whose `process_id` exactly one rank has. NCCL's own ranks are local to a
// communicator, and need not be those of the launcher.
void resolve_nccl_ranks(client::Session& session, const Options& options, evidence::NcclReport& report);

}  // namespace tgfs::stacks
