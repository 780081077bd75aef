// `tgfs gdb`, which runs gdb on a core file of one rank.
#pragma once

#include "tgfs/command/command.h"

namespace tgfs {

void add_gdb_command(CommandLine& command_line);

}  // namespace tgfs
