// The `tgfs` command line.
#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <string_view>

#include "runtime/session_connector/session_connector.h"
#include "tgfs/check_filter/check_filter_command.h"
#include "tgfs/command/command.h"
#include "tgfs/file_commands.h"
#include "tgfs/file_tools/file_tools.h"
#include "tgfs/launch/commands.h"
#include "tgfs/remote/commands.h"
#include "tgfs/share/share_command.h"
#include "tgfs/stacks/crash_monitor.h"
#include "tgfs/stacks/gdb_command.h"
#include "tgfs/stacks/stacks_command.h"

int main(int argument_count, char** arguments) {
  // Otherwise a socket or a file would get the number of a closed stream. I/O on O_PATH still fails.
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(stream, F_GETFD) < 0) open("/dev/null", O_PATH);
  }
  tgfs::use_adjacent_tunnel_program();
  tgfs::CommandLine command_line;
  // Defining the other subcommands takes a millisecond, a tenth of the time for the stacks of one node.
  if (argument_count > 1 && std::string_view(arguments[1]) == "stacks") {
    tgfs::add_stacks_command(command_line);
    return static_cast<int>(command_line.run(argument_count, arguments));
  }
  // One line for each module's subcommands, in the order of the help text.
  tgfs::add_launch_commands(command_line);
  tgfs::add_remote_commands(command_line);
  tgfs::add_share_command(command_line);
  tgfs::add_file_commands(command_line);
  tgfs::add_stacks_command(command_line);
  tgfs::add_diagnose_command(command_line);
  tgfs::add_watch_command(command_line);
  tgfs::add_slurm_query_command(command_line);
  tgfs::add_gdb_command(command_line);
  tgfs::add_events_command(command_line);
  tgfs::add_profile_command(command_line);
  tgfs::tools::add_top_command(command_line);
  tgfs::tools::add_grep_command(command_line);
  tgfs::tools::add_tail_command(command_line);
  tgfs::tools::add_diff_command(command_line);
  tgfs::tools::add_copy_command(command_line);
  tgfs::add_check_filter_command(command_line);
  const auto status = static_cast<int>(command_line.run(argument_count, arguments));
  if (!tgfs::stacks::has_started_crash_threads()) return status;
  std::fflush(nullptr);
  _exit(status);
}
