#include "tgfs/command/command.h"

#include <absl/strings/str_split.h>

#include <cstdio>
#include <iostream>

#include "base/common/text.h"

namespace tgfs {

CommandLine::CommandLine()
    : application_("Treats thousands of remote processes and files as one group.", "tgfs") {
  application_.set_version_flag("--version", "tgfs " TGFS_VERSION);
  application_.require_subcommand(0, 1);
  application_.footer("Exit status: 0 complete, 1 error, 2 usage, 3 partial, 4 hung (only `watch`).");
  add_session_option(application_);
}

void CommandLine::add_session_option(CLI::App& command) {
  command
      .add_option("--session", context_.session_directory,
                  "The session's directory (default: $TGFS_SESSION or /tmp/tgfs-UID).")
      ->type_name("DIR");
}

CLI::App& CommandLine::add_command(const std::string& name, const std::string& description,
                                   CommandAction action, CLI::App* parent) {
  CLI::App& command = *(parent != nullptr ? parent : &application_)->add_subcommand(name, description);
  add_session_option(command);
  if (action) {
    command.callback([this, action = std::move(action)] { chosen_action_ = action; });
  } else {
    command.require_subcommand(1);
  }
  return command;
}

ExitStatus CommandLine::run(int argument_count, const char* const* arguments) {
  try {
    application_.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return application_.exit(error) == 0 ? ExitStatus::kComplete : ExitStatus::kUsage;
  }
  if (!chosen_action_) {
    std::cerr << application_.help();
    return ExitStatus::kUsage;
  }
  const Result<ExitStatus> status = chosen_action_(context_);
  if (!status) print_diagnostic(status.error().message);
  return status.value_or(ExitStatus::kError);
}

void print_diagnostic(std::string_view message) {
  std::vector<std::string> lines = absl::StrSplit(std::string(message), '\n');
  for (std::string& line : lines) line = escape_control_characters(line);
  // Unlike fmt::print, a stream throws nothing if standard error is closed or full.
  std::cerr << fmt::format("tgfs: {}\n", fmt::join(lines, "\n"));
  std::cerr.clear();
}

Status write_output(std::string_view data) {
  if (std::fwrite(data.data(), 1, data.size(), stdout) != data.size() || std::fflush(stdout) != 0) {
    return make_system_error("cannot write to standard output");
  }
  return {};
}

}  // namespace tgfs
