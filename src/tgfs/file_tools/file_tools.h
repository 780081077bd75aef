// The tools for files and processes on all nodes (docs/tools.md). They use only the public client library.
#pragma once

#include "tgfs/command/command.h"

namespace tgfs::tools {

void add_top_command(CommandLine& command_line);
void add_grep_command(CommandLine& command_line);
void add_tail_command(CommandLine& command_line);
void add_diff_command(CommandLine& command_line);
void add_copy_command(CommandLine& command_line);
// mkdir, rmdir, rm, mv and chmod.
void add_name_commands(CommandLine& command_line);

}  // namespace tgfs::tools
