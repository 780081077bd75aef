// The `tgfs` command line.
#include "cli/file_commands.h"
#include "command/command.h"
#include "launch/commands.h"

int main(int argument_count, char** arguments) {
  tgfs::CommandLine command_line;
  // One line for each module's subcommands, in the order of the help text.
  tgfs::add_launch_commands(command_line);
  tgfs::add_file_commands(command_line);
  return static_cast<int>(command_line.run(argument_count, arguments));
}
