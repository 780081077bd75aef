// The address of a remote session: `ssh://[USER@]HOST[:PORT][,...][/DIRECTORY]`.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/common/error.h"

namespace tgfs::remote {

// A command whose standard input and output lead to `tgfs gateway` on a host of the session.
struct GatewayCommand {
  std::string host;  // For messages.
  std::vector<std::string> arguments;
  std::vector<std::string> direct_arguments;  // The same for LoginKind::kDirectTunnel, or empty.
};

enum class LoginKind : uint8_t {
  kLaunch,        // Keeps the user's ForwardAgent, with which a host logs in to further hosts.
  kTunnel,        // Uses the user's master connection if there is one, as some sites require.
  kDirectTunnel,  // Makes its own connection, because the master's may be the one that has failed.
};

// Returns `ssh_command`, a text for the shell, with the options of each login of tgfs.
std::string add_ssh_options(const std::string& ssh_command, LoginKind kind);

// Returns one command for each host of `address`. `gateway_name` identifies the tunnel's gateway on a host.
Result<std::vector<GatewayCommand>> parse_session_address(std::string_view address,
                                                          const std::string& gateway_name);
// The same for another command of `tgfs` than `gateway`. `words` are its name and arguments.
Result<std::vector<GatewayCommand>> list_remote_commands(std::string_view address,
                                                         const std::vector<std::string>& words);

}  // namespace tgfs::remote
