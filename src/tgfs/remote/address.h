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
};

// Returns one command for each host of `address`. `gateway_name` identifies the tunnel's gateway on a host.
Result<std::vector<GatewayCommand>> parse_session_address(std::string_view address,
                                                          const std::string& gateway_name);

}  // namespace tgfs::remote
