// `tgfs grep`: searches a file on every node.
#include "tgfs/file_tools/display.h"
#include "tgfs/file_tools/file_tools.h"
#include "tgfs/file_tools/line_folding.h"
#include "tgfs/file_tools/selection.h"

namespace tgfs::tools {
namespace {

struct GrepArguments {
  Selection selection;
  std::string pattern;
  std::string file;
  bool should_ignore_case = false;
  bool should_invert = false;
  bool has_line_numbers = false;
  bool should_list_members = false;
  bool should_count = false;
  uint32_t max_count = 0;
  uint64_t tail_bytes = 0;
};

std::string format_grep_options(const GrepArguments& arguments) {
  std::string options =
      fmt::format(":filter={}{}:ignore_case={}:invert={}:line_numbers={}",
                  arguments.should_count ? "count" : "grep", format_option("pattern", arguments.pattern),
                  arguments.should_ignore_case, arguments.should_invert, arguments.has_line_numbers);
  const uint32_t max_count = arguments.should_list_members ? 1 : arguments.max_count;
  if (max_count > 0) options += fmt::format(":max_count={}", max_count);
  if (arguments.tail_bytes > 0) options += fmt::format(":tail={}", arguments.tail_bytes);
  return options;
}

Result<std::string> format_matches(const GroupReport& report, const GrepArguments& arguments) {
  if (arguments.should_count) return report.document.at("result").at("line_count").dump() + '\n';
  const std::vector<ContentClass> classes = report.get_classes();
  if (!arguments.should_list_members || classes.empty()) return fold_lines(classes);
  std::vector<std::string_view> sets(classes.size());
  std::ranges::transform(classes, sets.begin(), &ContentClass::members);
  return unite_sets(sets).map([](const std::string& members) { return members + '\n'; });
}

// A node's own message does not name the options of this command.
void explain_limits(GroupReport& report) {
  for (Problem& problem : report.problems) {
    if (problem.error_name == "EFBIG" && problem.message.find("to return") != std::string::npos) {
      problem.message = fmt::format("more than {} MiB of lines match; use --max-count, --count or --tail",
                                    kMaxReadBytes >> 20);
    } else if (problem.error_name == "ETIMEDOUT") {
      problem.message += "; a large file may need a longer --timeout";
    }
  }
}

Result<ExitStatus> run_grep(client::Session& session, const GrepArguments& arguments) {
  Result<GroupReport> report =
      read_group(session, arguments.selection, arguments.file, format_grep_options(arguments));
  if (!report) return forward_error(report);
  if (const Status status = format_matches(*report, arguments).and_then(write_output); !status)
    return forward_error(status);
  explain_limits(*report);
  return conclude_report(*report);
}

}  // namespace

void add_grep_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<GrepArguments>();
  CLI::App& command = add_tool(command_line, "grep", "Searches a file on every node, and folds equal lines.",
                               arguments, run_grep);
  command.add_option("PATTERN", arguments->pattern, "A regular expression in RE2 syntax.")->required();
  command.add_option("FILE", arguments->file, kFileHelp)->required();
  command.add_flag("-i,--ignore-case", arguments->should_ignore_case, "Ignores case.");
  command.add_flag("-v,--invert-match", arguments->should_invert, "Selects the lines that do not match.");
  command.add_flag("-n,--line-number", arguments->has_line_numbers, "Prints line numbers.");
  CLI::Option* count = command.add_flag("-c,--count", arguments->should_count,
                                        "Prints only the total number of selected lines.");
  command
      .add_flag("-l,--list", arguments->should_list_members,
                "Prints only the set of nodes with a selected line.")
      ->excludes(count);
  command.add_option("-m,--max-count", arguments->max_count, "The most lines from each node.")
      ->check(CLI::Range(1U, UINT32_MAX).description(""));
  command.add_option("--tail", arguments->tail_bytes, "Searches only the last SIZE bytes, such as 10M.")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false).description(""))
      ->type_name("SIZE");
}

}  // namespace tgfs::tools
