// The `tgfs` command line.
#include "command/command.h"

int main(int argument_count, char** arguments) {
  tgfs::CommandLine command_line;
  // One line for each module's subcommands, in the order of the help text.
  return static_cast<int>(command_line.run(argument_count, arguments));
}
