// An agent's work for a front end on its host (launch/remote_front_end.h).
#pragma once

#include "tgfs/launch/agent_protocol.h"

namespace tgfs {

// Starts the front end of `request.front_end`, as a process of `tag`.
Result<RemoteFrontEnd> start_requested_front_end(const AgentRequest& request, const std::string& tag);

// Ends the front end that an agent of `tag` has started, if any, and clears its session directory. An empty
// `directory` stands for the one that the agent has chosen.
void end_requested_front_end(const std::string& tag, const std::string& directory);

}  // namespace tgfs
