// The session of one run of a tool: the running one, or else a temporary one.
#pragma once

#include <vector>

#include "client/client.h"
#include "tgfs/command/command.h"

namespace tgfs::stacks {

using SessionAction =
    std::function<Result<ExitStatus>(client::Session&, const std::string& session_directory)>;

// Starts a temporary session if there are `launch_arguments` for `tgfs up`, or if no session is running.
Result<ExitStatus> run_in_session(const CommandContext& context, std::vector<std::string> launch_arguments,
                                  const SessionAction& action);

// Adds the options that become `launch_arguments`.
void add_launch_options(CLI::App& command, std::vector<std::string>& launch_arguments);

// Identifies the front end that runs in `session_directory`. Returns an empty string if there is none.
std::string read_session_id(const std::string& session_directory);

}  // namespace tgfs::stacks
