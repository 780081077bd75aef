// Runs agents on many hosts, with one command for each: ssh, or the template of RemoteSettings.
//
// With ssh, the agents log in to further hosts. Other launchers need credentials or an environment that only
// this host has, so it reaches every host itself.
#pragma once

#include "tgfs/launch/agent_protocol.h"
#include "tgfs/remote/address.h"

namespace tgfs {

// Sends `request` to each of its `delegated_hosts`, and calls `on_report` once for each within its `timeout`.
// Returns an error only if the launch as a whole fails or is interrupted.
Status launch_with_logins(const AgentRequest& request, const ReportHandler& on_report);

// Returns the arguments that run the words of `command` on `host`, and forward the standard streams.
std::vector<std::string> build_login_arguments(const RemoteSettings& remote, const std::string& host,
                                               const std::vector<std::string>& command,
                                               remote::LoginKind kind = remote::LoginKind::kLaunch);

}  // namespace tgfs
