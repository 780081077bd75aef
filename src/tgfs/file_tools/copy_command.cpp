// `tgfs cp`: replaces a file on every node, through `upload/`.
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "tgfs/command/progress_line.h"
#include "tgfs/file_tools/display.h"
#include "tgfs/file_tools/file_tools.h"
#include "tgfs/file_tools/selection.h"

namespace tgfs::tools {
namespace {

struct CopyArguments {
  Selection selection{.timeout = "60s"};  // The last write waits until each node has flushed the file.
  std::string source;
  std::string destination;
};

bool has_changed(const std::string& path, const struct stat& initial) {
  struct stat current {};
  return stat(path.c_str(), &current) == 0 && current.st_ino == initial.st_ino &&
         (current.st_mtim.tv_sec != initial.st_mtim.tv_sec ||
          current.st_mtim.tv_nsec != initial.st_mtim.tv_nsec);
}

// Returns the report of the last write, in which exactly the `ok` nodes are known to have the new file.
Result<GroupReport> upload_content(client::File& group, const std::string& source_path,
                                   const struct stat& status) {
  constexpr double kMebibyte = 1 << 20;
  std::ifstream source(source_path, std::ios::binary);
  if (!source) return make_system_error(source_path);
  std::string part = fmt::format("{} {:o}\n", status.st_size, status.st_mode & ACCESSPERMS);
  const uint64_t total_size = part.size() + status.st_size;
  const ProgressLine progress;
  for (uint64_t offset = 0;; offset += std::exchange(part, {}).size()) {
    progress.show_text(fmt::format("copying: {}% of {:.1f} MiB", 100 * offset / total_size,
                                   static_cast<double>(total_size) / kMebibyte));
    const size_t header_size = part.size();
    part.resize(std::min<uint64_t>(TGFS_MAX_WRITE_BYTES, total_size - offset));
    const bool is_last = offset + part.size() == total_size;
    source.read(&part[header_size], static_cast<std::streamsize>(part.size() - header_size));
    if (!source || (is_last && (source.peek() != EOF || has_changed(source_path, status)))) {
      return make_error(EIO, "{} changed or became unreadable during the copy; no node was changed",
                        source_path);
    }
    Result<GroupReport> report = write_and_parse_report(group, part, offset);
    if (!report || is_last || report->get_members("ok").empty()) return report;
  }
}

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
  Result<GroupReport> report = upload_content(*group, arguments.source, status);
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
  struct stat status {};
  if (stat(arguments.source.c_str(), &status) != 0) return make_system_error(arguments.source);
  if (!S_ISREG(status.st_mode)) return make_error(EINVAL, "{} is not a regular file", arguments.source);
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
      add_tool(command_line, "cp", "Copies a local file to every node, replacing each copy atomically.",
               arguments, run_copy);
  command.add_option("SOURCE", arguments->source, "A local regular file.")->required();
  command
      .add_option("DESTINATION", arguments->destination,
                  "EXPORT/PATH in a writable export: a file or a directory.")
      ->required();
}

}  // namespace tgfs::tools
