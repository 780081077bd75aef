// `tgfs stacks`: the merged stacks of a job.
#pragma once

#include "tgfs/command/command.h"

namespace tgfs {

void add_stacks_command(CommandLine& command_line);

}  // namespace tgfs
