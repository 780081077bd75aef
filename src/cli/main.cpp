// The `tgfs` command line.
#include "cli/file_commands.h"
#include "command/command.h"
#include "filter_check/check_filter_command.h"
#include "launch/commands.h"
#include "stacks/stacks_command.h"
#include "tools/file_tools.h"

int main(int argument_count, char** arguments) {
  tgfs::CommandLine command_line;
  // One line for each module's subcommands, in the order of the help text.
  tgfs::add_launch_commands(command_line);
  tgfs::add_file_commands(command_line);
  tgfs::add_stacks_command(command_line);
  tgfs::tools::add_top_command(command_line);
  tgfs::tools::add_grep_command(command_line);
  tgfs::tools::add_tail_command(command_line);
  tgfs::tools::add_diff_command(command_line);
  tgfs::tools::add_copy_command(command_line);
  tgfs::add_check_filter_command(command_line);
  return static_cast<int>(command_line.run(argument_count, arguments));
}
