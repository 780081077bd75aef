#include "tgfs/command/command.h"

#include <absl/strings/str_split.h>

#include <cstdio>
#include <iostream>

#include "base/common/text.h"
#include "runtime/session/session_directory.h"
#include "runtime/session/user_switch.h"

namespace tgfs {
namespace {

// CLI11 drops the argument `++`, and ends the subcommand there. No real argument has a null character.
constexpr std::string_view kEscapedPlusPlus("++\0", 3);

// Restores `++`, and removes the leading zeros of an integer, which CLI11 would read as octal.
void add_value_corrections(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (option->get_items_expected_max() == 0) continue;
    const std::string type_name = option->get_type_name();
    const bool is_integer = type_name.starts_with("UINT") || type_name.starts_with("INT");
    option->transform([is_integer](std::string value) {
      if (value == kEscapedPlusPlus) value.pop_back();
      if (is_integer && !value.empty() && value.find_first_not_of("0123456789") == std::string::npos)
        value.erase(0, std::min(value.find_first_not_of('0'), value.size() - 1));
      return value;
    });
  }
  for (CLI::App* subcommand : command.get_subcommands(nullptr)) add_value_corrections(*subcommand);
}

}  // namespace

CommandLine::CommandLine()
    : application_("Treats thousands of remote processes and files as one group.", "tgfs") {
  application_.set_version_flag("--version", "tgfs " TGFS_VERSION);
  application_.require_subcommand(0, 1);
  application_.footer(
      "Exit status: 0 complete, 1 error, 2 usage, 3 partial, and for `watch` 4 hung, 5 stalled, 6 failed.");
  add_session_option(application_);
}

void CommandLine::add_session_option(CLI::App& command) {
  command
      .add_option("--session", context_.session_directory,
                  "The session's directory (default: $TGFS_SESSION or /tmp/tgfs-UID).")
      ->type_name("DIR");
  const auto check_remote_session = [](const std::string& text) -> std::string {
    if (!text.empty() && is_remote_session(resolve_session_path(text))) return "";
    return fmt::format("expected ssh://HOST or the file of a credential, got {:?}", text);
  };
  command
      .add_option("--connect", context_.session_directory,
                  "A session on another host, as ssh://[USER@]HOST[:PORT][/DIR], or a credential's file.")
      ->type_name("ADDRESS")
      ->check(check_remote_session)
      ->excludes("--session");
  command
      .add_option_function<std::string>(
          "--user", [this](const std::string& name) { user_ = name; },
          "For root: first drops its privileges, and becomes this user.")
      ->type_name("NAME");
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
  std::vector<std::string> reversed_arguments;
  for (int index = argument_count - 1; index > 0; --index) {
    const std::string_view argument = arguments[index];
    reversed_arguments.emplace_back(argument == "++" ? kEscapedPlusPlus : argument);
  }
  add_value_corrections(application_);
  try {
    application_.parse(reversed_arguments);
  } catch (const CLI::ParseError& error) {
    return application_.exit(error) == 0 ? ExitStatus::kComplete : ExitStatus::kUsage;
  }
  if (!chosen_action_) {
    std::cerr << application_.help();
    return ExitStatus::kUsage;
  }
  const Result<ExitStatus> status =
      (user_ ? switch_user(*user_) : Status()).and_then([this] { return chosen_action_(context_); });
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
