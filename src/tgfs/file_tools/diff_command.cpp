// `tgfs diff`: shows how each node's copy of a file differs from the most common one.
#include "tgfs/file_tools/display.h"
#include "tgfs/file_tools/file_tools.h"
#include "tgfs/file_tools/selection.h"
#include "tgfs/file_tools/unified_diff.h"

namespace tgfs::tools {
namespace {

struct DiffArguments {
  Selection selection;
  std::string file;
  uint32_t context_line_count = 3;
  bool is_brief = false;
  bool should_fail_on_difference = false;
};

std::string describe_class(const ContentClass& version, uint64_t member_count) {
  return fmt::format("{} ({} of {})", abbreviate_members(version.members), version.count, member_count);
}

std::string format_difference(const ContentClass& majority, const ContentClass& version,
                              uint32_t context_line_count) {
  if (majority.content.find('\0') == std::string::npos && version.content.find('\0') == std::string::npos) {
    return format_hunks(majority.content, version.content, context_line_count);
  }
  return fmt::format("Binary files of {} and {} bytes differ from offset {}\n", majority.content.size(),
                     version.content.size(),
                     std::ranges::mismatch(majority.content, version.content).in1 - majority.content.begin());
}

Status print_differences(std::span<const ContentClass> versions, uint64_t member_count,
                         const DiffArguments& arguments) {
  if (versions.empty()) return {};
  const std::string majority = describe_class(versions.front(), member_count);
  if (versions.size() == 1) return write_output(fmt::format("identical: {}\n", majority));
  for (const ContentClass& version : versions.subspan(1)) {
    const std::string members = describe_class(version, member_count);
    Status status = write_output(
        arguments.is_brief
            ? fmt::format("differs: {}\n", members)
            : fmt::format("--- {}\n+++ {}\n{}", majority, members,
                          format_difference(versions.front(), version, arguments.context_line_count)));
    if (!status) return status;
  }
  return {};
}

Result<ExitStatus> run_diff(client::Session& session, const DiffArguments& arguments) {
  // Only `classes` tells two functions of one name apart in a job's stacks.
  const bool has_digests = arguments.is_brief && (!is_group_path(arguments.file) ||
                                                  arguments.file.find("/files/") != std::string::npos ||
                                                  arguments.file.find("stack") == std::string::npos);
  const Result<GroupReport> report = read_group(session, arguments.selection, arguments.file,
                                                has_digests ? ":filter=digest" : ":filter=classes");
  if (!report) return forward_error(report);
  const std::vector<ContentClass> versions = report->get_classes();
  if (const Status status = print_differences(versions, report->get_member_count(), arguments); !status)
    return forward_error(status);
  const ExitStatus status = conclude_report(*report);
  return versions.size() > 1 && arguments.should_fail_on_difference ? ExitStatus::kError : status;
}

}  // namespace

void add_diff_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<DiffArguments>();
  CLI::App& command =
      add_tool(command_line, "diff", "Shows which nodes' copy of a file differs from the majority, and how.",
               arguments, run_diff);
  command.add_option("FILE", arguments->file, kFileHelp)->required();
  command.add_option("-U,--unified", arguments->context_line_count, "The number of context lines.")
      ->capture_default_str();
  const auto set_brief = [arguments, timeout = command.get_option("--timeout")] {
    arguments->is_brief = true;
    if (timeout->count() == 0) arguments->selection.timeout = "60s";  // The files may be large.
  };
  command.add_flag_callback("-q,--brief", set_brief,
                            "Prints only which nodes differ, for files of any size.");
  command.add_flag("--exit-code", arguments->should_fail_on_difference,
                   "Exits with status 1 if the copies differ.");
}

}  // namespace tgfs::tools
