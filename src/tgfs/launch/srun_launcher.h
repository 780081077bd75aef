// Runs agents on many hosts as one Slurm job step.
#pragma once

#include "tgfs/launch/agent_protocol.h"

namespace tgfs {

// As launch_with_logins. srun stays, as a process of the session, until the daemons exit.
Status launch_with_srun(const SessionDirectory& session, const AgentRequest& request,
                        const ReportHandler& on_report);

}  // namespace tgfs
