// `tgfs cp`, and its copy of one file to every node.
#include <filesystem>

#include "tgfs/file_tools/copy_arguments.h"
#include "tgfs/file_tools/display.h"
#include "tgfs/file_tools/file_tools.h"
#include "tgfs/file_tools/upload.h"

namespace tgfs::tools {
namespace {

Result<ExitStatus> copy_file(client::Session& session, const CopyArguments& arguments,
                             const std::string& destination, const struct stat& status) {
  const Result<std::string> path = build_export_path(arguments.selection, "upload", destination, "");
  if (!path) return forward_error(path);
  Result<client::File> group = open_group(session, *path, destination, O_RDWR | O_CREAT);
  if (!group && group.error().code == EACCES) {
    return make_error(EACCES, "{}; DESTINATION must be in a directory exported with --export NAME=DIR:rw",
                      group.error().message);
  }
  if (!group) return forward_error(group);
  // A read consumes nothing, and names the nodes whose open found a directory.
  const Result<GroupReport> open_report = read_report(*group);
  if (!open_report) return forward_error(open_report);
  const auto directory = std::ranges::find(open_report->problems, "EISDIR", &Problem::error_name);
  if (destination == arguments.destination && directory != open_report->problems.end())
    return make_error(EISDIR, "{} is a directory on {}", destination, directory->members);
  CopyProgress progress(status.st_size);
  progress.add_copied_bytes(0);
  Result<GroupReport> report = upload_file(session, *path, *group, {arguments.source, status}, progress);
  progress.print_above([] {});
  if (!report) return forward_error(report);
  const Status listing_status = add_unmatched_nodes(session, *path, *report);
  print_problems(report->problems);
  if (const std::string nodes = report->get_members("unknown"); !nodes.empty()) {
    print_diagnostic(nodes + ": outcome unknown; each has either the old file or the whole new one");
  }
  const std::string nodes = report->get_members("ok");
  if (nodes.empty()) return make_error(EIO, "no node confirmed the copy to {}", destination);
  if (const Status printed = write_output(fmt::format("copied {} bytes to {}\n", status.st_size, nodes));
      !printed)
    return forward_error(printed);
  return listing_status.map([&] { return get_exit_status(report->problems.empty()); });
}

Result<ExitStatus> run_copy(client::Session& session, const CopyArguments& arguments) {
  if (arguments.is_gather) return gather_files(session, arguments);
  struct stat status {};
  if (stat(arguments.source.c_str(), &status) != 0) return make_system_error(arguments.source);
  if (S_ISDIR(status.st_mode) && arguments.is_recursive) return copy_tree(session, arguments);
  if (!S_ISREG(status.st_mode)) {
    return make_error(EINVAL, "{} is not a regular file{}", arguments.source,
                      S_ISDIR(status.st_mode) ? "; add -r to copy a directory" : "");
  }
  if (!arguments.destination.ends_with('/') && !arguments.destination.ends_with("/.")) {
    Result<ExitStatus> result = copy_file(session, arguments, arguments.destination, status);
    if (result || result.error().code != EISDIR) return result;
  }
  return copy_file(session, arguments,
                   arguments.destination / std::filesystem::path(arguments.source).filename(), status);
}

}  // namespace

void add_copy_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<CopyArguments>();
  CLI::App& command =
      add_tool(command_line, "cp",
               "Copies local files to every node, replacing each atomically, or gathers the nodes' files.",
               arguments, run_copy);
  command.add_option("SOURCE", arguments->source, "A local file or directory, or with --gather EXPORT/PATH.")
      ->required();
  command
      .add_option(
          "DESTINATION", arguments->destination,
          "EXPORT/PATH in a writable export: a file or a directory. With --gather, a local directory.")
      ->required();
  command.add_flag("-r,-R,--recursive", arguments->is_recursive, "Copies a directory with its contents.");
  command.add_flag("--gather", arguments->is_gather, "Copies each node's SOURCE into DESTINATION/NODE/.");
}

}  // namespace tgfs::tools
