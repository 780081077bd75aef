// An agent's work for a front end on its host (launch/remote_front_end.h).
#pragma once

#include "tgfs/launch/agent_protocol.h"

namespace tgfs {

// Performs `request.front_end`. A front end that it starts has `tag`. It changes no directory that has the ID
// of another session.
Result<HostReport> run_front_end_request(const AgentRequest& request, const std::string& tag);

}  // namespace tgfs
