// `tgfs mkdir`, `rmdir`, `rm`, `mv` and `chmod`: change a name on every node.
#include <sys/stat.h>

#include <filesystem>

#include "tgfs/file_tools/display.h"
#include "tgfs/file_tools/file_mode.h"
#include "tgfs/file_tools/file_tools.h"
#include "tgfs/file_tools/selection.h"

namespace tgfs::tools {
namespace {

struct NameArguments {
  Selection selection;
  std::vector<std::string> files;
  std::string mode;
  std::string destination;
  bool makes_parents = false;
  bool is_recursive = false;
  bool ignores_absence = false;
};

Result<ExitStatus> change_file(client::Session& session, const Selection& selection, const std::string& file,
                               NameChange change) {
  if (client_protocol::is_named_group_path(file))
    return session.change_name(file, change).status.map([] { return ExitStatus::kComplete; });
  // A path's `.` is skipped, so this would remove the directory instead of its contents.
  if (change.action == NameAction::kRemoveTree &&
      file.substr(0, file.find_last_not_of('/') + 1).ends_with("/."))
    return make_error(EINVAL, "{}: a path that ends with '.' cannot be removed", file);
  change.needs_directory = file.ends_with('/') && change.action != NameAction::kMakeDirectory &&
                           change.action != NameAction::kSetPermissions;
  const Result<std::string> path = build_group_path(selection, file);
  if (!path) return forward_error(path);
  Result<GroupReport> report = change_names(session, *path, file, change);
  const bool is_directory =
      change.action == NameAction::kMakeDirectory || change.action == NameAction::kRemoveDirectory;
  if (!report && report.error().code == ENOENT && is_directory)
    return make_error(ENOENT, "{}; a named group is groups/NAME", report.error().message);
  if (!report) return forward_error(report);
  if (const Status status = add_unmatched_nodes(session, *path, *report); !status)
    return forward_error(status);
  print_problems(report->problems, file);
  if (const std::string nodes = report->get_members("unknown"); !nodes.empty())
    print_diagnostic(fmt::format("{}: {}: outcome unknown", file, nodes));
  const bool has_no_effect = report->get_members("ok").empty() && report->get_members("unknown").empty();
  return has_no_effect ? ExitStatus::kError : get_exit_status(report->problems.empty());
}

// A failure does not stop the other files. An error outranks a partial result.
Result<ExitStatus> change_files(client::Session& session, const NameArguments& arguments,
                                const NameChange& change) {
  ExitStatus exit_status = ExitStatus::kComplete;
  for (const std::string& file : arguments.files) {
    const Result<ExitStatus> status = change_file(session, arguments.selection, file, change);
    if (!status) print_diagnostic(status.error().message);
    if (status != ExitStatus::kComplete && exit_status != ExitStatus::kError)
      exit_status = status.value_or(ExitStatus::kError);
  }
  return exit_status;
}

Result<ExitStatus> run_mkdir(client::Session& session, const NameArguments& arguments) {
  return change_files(session, arguments,
                      {.action = NameAction::kMakeDirectory,
                       .makes_parents = arguments.makes_parents,
                       .may_be_needless = arguments.makes_parents});
}

Result<ExitStatus> run_rmdir(client::Session& session, const NameArguments& arguments) {
  return change_files(session, arguments, {.action = NameAction::kRemoveDirectory});
}

Result<ExitStatus> run_rm(client::Session& session, const NameArguments& arguments) {
  return change_files(session, arguments,
                      {.action = arguments.is_recursive ? NameAction::kRemoveTree : NameAction::kUnlink,
                       .may_be_needless = arguments.ignores_absence});
}

Result<ExitStatus> run_chmod(client::Session& session, const NameArguments& arguments) {
  return parse_file_mode(arguments.mode).and_then([&](const ModeChange& mode) {
    constexpr size_t kMaxShortModeSize = 4;  // As with GNU chmod, only a longer octal mode clears these bits.
    const uint32_t id_bits = arguments.mode.size() <= kMaxShortModeSize ? S_ISUID | S_ISGID : 0;
    return change_files(session, arguments,
                        {.action = NameAction::kSetPermissions,
                         .permissions = mode.set_bits,
                         .kept_permissions = mode.kept_bits,
                         .kept_directory_permissions = id_bits});
  });
}

Result<ExitStatus> run_mv(client::Session& session, const NameArguments& arguments) {
  const std::string& file = arguments.files.front();
  const Result<std::string> source = build_group_path(arguments.selection, file);
  Result<std::string> destination =
      source ? build_group_path(arguments.selection, arguments.destination) : source;
  if (!destination) return forward_error(destination);
  const Result<bool> is_directory = names_directory(session, *destination);
  if (!is_directory) return forward_error(is_directory);
  if (*is_directory) {
    const std::filesystem::path path = *source;
    *destination += '/' + (path.has_filename() ? path : path.parent_path()).filename().string();
  }
  return client_protocol::make_rename(*source, *destination).and_then([&](NameChange change) {
    change.has_tool_checks = true;
    return change_file(session, arguments.selection, file, change);
  });
}

}  // namespace

void add_name_commands(CommandLine& command_line) {
  const auto arguments = std::make_shared<NameArguments>();
  // Without `allow_extra_args(false)`, CLI11 splits a word in brackets at its commas.
  const auto add_files = [&](CLI::App& command, const char* help = kFileHelp) -> CLI::App& {
    command.add_option("PATH", arguments->files, help)
        ->required()
        ->expected(CLI::detail::expected_max_vector_size, CLI::detail::expected_max_vector_size)
        ->allow_extra_args(false)
        ->take_all();
    return command;
  };
  const char* const directory_help = "EXPORT/PATH on each node, or the named group groups/NAME.";
  add_files(add_tool(command_line, "mkdir", "Creates a directory on every node, or a named group.", arguments,
                     run_mkdir),
            directory_help)
      .add_flag("-p,--parents", arguments->makes_parents,
                "Creates missing parents, and accepts an existing directory.");
  add_files(add_tool(command_line, "rmdir", "Removes an empty directory on every node, or a named group.",
                     arguments, run_rmdir),
            directory_help);
  CLI::App& remove =
      add_files(add_tool(command_line, "rm", "Removes a file on every node.", arguments, run_rm));
  remove.add_flag("-r,-R,--recursive", arguments->is_recursive, "Removes a directory with its contents.");
  remove.add_flag("-f,--force", arguments->ignores_absence, "Accepts a name that no node has.");

  CLI::App& move =
      add_tool(command_line, "mv", "Renames a file or directory on every node.", arguments, run_mv);
  move.add_option_function<std::string>(
          "SOURCE", [arguments](const std::string& file) { arguments->files = {file}; }, kFileHelp)
      ->required();
  move.add_option("DESTINATION", arguments->destination, "The new name or a directory, in the same export.")
      ->required();

  CLI::App& change_mode =
      add_tool(command_line, "chmod", "Changes a file's permissions on every node.", arguments, run_chmod);
  change_mode
      .add_option("MODE", arguments->mode,
                  "Octal, or symbolic such as u+x,go-w. Write -w as a-w, or after `--`.")
      ->required();
  add_files(change_mode);
}

}  // namespace tgfs::tools
