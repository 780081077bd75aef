// The hidden `tgfs tunnel` and `tgfs gateway`, which are the two ends of a remote client's link.
#pragma once

#include "tgfs/command/command.h"

namespace tgfs {

void add_remote_commands(CommandLine& command_line);

}  // namespace tgfs
