// The choice of a named group or of PIDs instead of a job.
#pragma once

#include "client/client.h"
#include "tgfs/stacks/options.h"

namespace tgfs::stacks {

// Returns why `text` is not a nonempty set of ranks or PIDs, or an empty string.
std::string check_number_set(const std::string& text);

// Adds `--group` and `--pids`, after the options that they exclude.
void add_group_options(CLI::App& command, Options& options);

// Sets `options.job` and `options.group` from `--group` or `--pids`. The group of `--pids` ends with
// `session`.
Status select_group(client::Session& session, Options& options);

// Returns EINVAL if the group names a rank by its PID. The peers in its evidence would then be no members.
Status check_member_names(client::Session& session, const Options& options);

}  // namespace tgfs::stacks
