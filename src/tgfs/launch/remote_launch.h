// Starts and ends a session's daemons on other hosts.
#pragma once

#include "tgfs/launch/agent_protocol.h"
#include "tgfs/launch/health.h"
#include "tgfs/launch/host_list.h"
#include "tgfs/launch/launch_record.h"

namespace tgfs {

// For the logins of a shutdown to hosts that have confirmed it.
inline constexpr Duration kStopTimeout = std::chrono::seconds(5);

struct RemoteStart {
  MessagesByName failures;  // The cause for each host whose node server is not up.
  MessagesByName aliases;   // The hosts that are an earlier host of the list under another name.
};

// Starts the daemons of `plan.hosts`, which join `join_address`, and waits until they are up.
Result<RemoteStart> start_remote_daemons(const SessionDirectory& session, const LaunchPlan& plan,
                                         const std::string& join_address);

struct RemoteStop {
  MessagesByName errors;  // The cause for each host that did not confirm.
  std::map<std::string, std::vector<std::string>> unresolved_paths;  // By host, as in ShutdownReport.
};

// Kills the daemons that `start_remote_daemons` started on `hosts`. `fingerprint` is as in AgentRequest.
Result<RemoteStop> stop_remote_daemons(const SessionDirectory& session, const LaunchRecord& record,
                                       const std::string& fingerprint, HostList hosts, StopPolicy stop_policy,
                                       Duration timeout);

}  // namespace tgfs
