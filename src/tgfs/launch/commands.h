// The subcommands that start, inspect and end a session (docs/launch.md).
#pragma once

#include "tgfs/command/command.h"

namespace tgfs {

void add_up_command(CommandLine& command_line);
void add_mount_command(CommandLine& command_line);
// Adds `down`, `remove`, and the hidden subcommands that `up` runs.
void add_session_commands(CommandLine& command_line);
// Adds `status` and `topology`.
void add_status_commands(CommandLine& command_line);
// Adds `sim start` and `sim join`.
void add_simulation_commands(CommandLine& command_line);
// Adds `allow-tracing` and the hidden `anchor`.
void add_tracing_commands(CommandLine& command_line);

inline void add_launch_commands(CommandLine& command_line) {
  add_up_command(command_line);
  add_mount_command(command_line);
  add_session_commands(command_line);
  add_status_commands(command_line);
  add_simulation_commands(command_line);
  add_tracing_commands(command_line);
}

}  // namespace tgfs
