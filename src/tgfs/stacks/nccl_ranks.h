// NCCL's report about a job, with the ranks of the processes that it names.
#pragma once

#include "base/evidence/communication.h"
#include "client/client.h"
#include "tgfs/stacks/options.h"

namespace tgfs::stacks {

// Reads `nccl_status`, and sets the rank of each outlier whose `process_id` exactly one rank has: NCCL's own
// ranks are local to a communicator. Returns an empty report if it has no outlier.
evidence::NcclReport read_nccl_report(client::Session& session, const Options& options);

void add_nccl_status_option(CLI::App& command, Options& options);

}  // namespace tgfs::stacks
