// `tgfs ls`, `read`, `write`, `mkdir` and `rmdir`: the file calls without a mount.
#pragma once

#include "tgfs/command/command.h"

namespace tgfs {

void add_file_commands(CommandLine& command_line);

}  // namespace tgfs
