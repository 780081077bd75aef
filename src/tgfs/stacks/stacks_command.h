// The commands that examine a job: `tgfs stacks`, `diagnose`, `watch` and `events`.
#pragma once

#include "tgfs/command/command.h"

namespace tgfs {

void add_stacks_command(CommandLine& command_line);
void add_diagnose_command(CommandLine& command_line);
void add_watch_command(CommandLine& command_line);
void add_slurm_query_command(CommandLine& command_line);
void add_events_command(CommandLine& command_line);
void add_profile_command(CommandLine& command_line);

}  // namespace tgfs
