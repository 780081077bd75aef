// Runs agents on many hosts through a tree of ssh connections.
#pragma once

#include "tgfs/launch/agent_protocol.h"

namespace tgfs {

// Sends `request` to each of its `delegated_hosts`, and calls `on_report` once for each within its `timeout`.
// Returns an error only if the launch as a whole fails or is interrupted.
Status launch_with_ssh(const AgentRequest& request, const ReportHandler& on_report);

}  // namespace tgfs
