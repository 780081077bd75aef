// What the subcommands of `tgfs` share. A module defines a function such as
//
//   void add_example_command(CommandLine& command_line) {
//     auto path = std::make_shared<std::string>();
//     CLI::App& command = command_line.add_command("example", "Describes the command.",
//         [path](const CommandContext& context) { return run_example(context, *path); });
//     command.add_option("PATH", *path, "Describes the argument.")->required();
//   }
//
// and src/tgfs/main.cpp calls it.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/common/error.h"

namespace tgfs {

enum class ExitStatus : int {
  kComplete = 0,
  kError = 1,
  kUsage = 2,
  kPartial = 3,
  kHung = 4,
  kStalled = 5,
  kCrashed = 6
};

inline ExitStatus get_exit_status(bool is_complete) {
  return is_complete ? ExitStatus::kComplete : ExitStatus::kPartial;
}

struct CommandContext {
  // The value of `--session` or `--connect`. Empty means $TGFS_SESSION, or else the default.
  std::string session_directory;
};

// A returned error is printed as "tgfs: MESSAGE", and the exit status is kError.
using CommandAction = std::function<Result<ExitStatus>(const CommandContext&)>;

class CommandLine {
 public:
  CommandLine();

  // Adds a subcommand of `parent`, or of `tgfs` itself, which also takes `--session`. Without an `action`,
  // the command requires a subcommand of its own, as `tgfs sim` does.
  CLI::App& add_command(const std::string& name, const std::string& description, CommandAction action,
                        CLI::App* parent = nullptr);
  // Parses the arguments and runs the chosen action.
  ExitStatus run(int argument_count, const char* const* arguments);

 private:
  void add_session_option(CLI::App& command);

  CLI::App application_;
  CommandContext context_;
  std::optional<std::string> user_;  // The value of `--user`.
  CommandAction chosen_action_;
};

// Prints "tgfs: MESSAGE" to standard error. Control characters other than newlines are escaped.
void print_diagnostic(std::string_view message);

// Writes `data` to standard output and flushes it.
Status write_output(std::string_view data);

}  // namespace tgfs
