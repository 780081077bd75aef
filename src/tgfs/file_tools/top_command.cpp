// `tgfs top`: the processes with the largest value of a `status` field.
#include <sys/ioctl.h>
#include <unistd.h>

#include <thread>

#include "base/common/text.h"
#include "base/common/text_table.h"
#include "tgfs/command/options.h"
#include "tgfs/file_tools/display.h"
#include "tgfs/file_tools/file_tools.h"
#include "tgfs/file_tools/selection.h"

namespace tgfs::tools {
namespace {

constexpr uint32_t kDefaultRowCount = 20;
constexpr uint32_t kReservedTerminalLineCount = 6;  // For the summary, the headings and problems.

struct TopArguments {
  Selection selection;
  std::string job;
  std::string sort_field;
  uint32_t row_count = 0;
  std::optional<uint32_t> iteration_count;
  Duration interval = std::chrono::seconds(2);
};

std::vector<std::string> get_field_names(const std::string& sort_field) {
  std::vector<std::string> names{"node", "pid", "job", "rank", "state", "cpu_percent", "rss_kb", "command"};
  if (std::ranges::count(names, sort_field) == 0) names.insert(names.end() - 1, sort_field);
  return names;
}

uint32_t get_row_count(const TopArguments& arguments) {
  winsize terminal{};
  if (arguments.row_count > 0) return arguments.row_count;
  if (ioctl(STDOUT_FILENO, TIOCGWINSZ, &terminal) != 0 || terminal.ws_row <= kReservedTerminalLineCount)
    return kDefaultRowCount;
  return terminal.ws_row - kReservedTerminalLineCount;
}

std::string format_status_path(const TopArguments& arguments, std::string_view options) {
  const Selection& selection = arguments.selection;
  if (arguments.job.empty()) return selection.format_nodes(options) + "/proc/@all/status";
  const std::string job = escape_literal_path(arguments.job);
  // Only the merged directory of a job knows which ranks are missing.
  if (selection.nodes == "all")
    return fmt::format("jobs/{}/@all{}{}/status", job, selection.format_options(), options);
  return fmt::format("{}/jobs/{}/@all/status", selection.format_nodes(options), job);
}

// Opens the group anew, so that it has the processes that have started since the last sample.
Result<GroupReport> read_sample(client::Session& session, const TopArguments& arguments,
                                const std::string& sort_field) {
  const std::string options =
      fmt::format(":filter=top:k={}{}{}", get_row_count(arguments), format_option("field", sort_field),
                  format_option("fields", fmt::format("{}", fmt::join(get_field_names(sort_field), ","))));
  Result<client::File> group = session.open_file(format_status_path(arguments, options));
  if (!group) return forward_error(group);
  Result<GroupReport> report = read_report(*group);
  // A process that exited after the open is no fault, unless it was a rank of the job.
  if (report && arguments.job.empty())
    std::erase_if(report->problems, [](const Problem& problem) { return problem.error_name == "ESRCH"; });
  return report;
}

// Leaves out the fields that no listed process has.
TextTable build_table(const nlohmann::json& rows, const std::string& sort_field) {
  TextTable table(rows.size() + 1);
  for (const std::string& name : get_field_names(sort_field)) {
    std::vector<std::string> column{name};
    for (const nlohmann::json& row : rows) {
      const nlohmann::json& value = row.at("fields").value(name, nlohmann::json());
      column.push_back(value.is_null() ? "-" : value.get<std::string>());
    }
    if (std::ranges::count(column, "-") == std::ssize(rows)) continue;
    for (size_t index = 0; index < table.size(); ++index) table[index].push_back(std::move(column[index]));
  }
  return table;
}

Result<ExitStatus> run_top(client::Session& session, const TopArguments& arguments) {
  const bool is_live = isatty(STDOUT_FILENO) != 0 && arguments.iteration_count != 1U;
  const uint32_t iteration_count = arguments.iteration_count.value_or(is_live ? 0 : 1);
  std::string sort_field = arguments.sort_field.empty() ? "cpu_percent" : arguments.sort_field;
  for (uint64_t iteration = 1;; ++iteration) {
    Result<GroupReport> report = read_sample(session, arguments, sort_field);
    if (report && report->document.at("result").empty() && arguments.sort_field.empty() && iteration == 1) {
      sort_field = "rss_kb";
      report = read_sample(session, arguments, sort_field);
    }
    if (!report) return forward_error(report);
    const Status status =
        write_output(fmt::format("{}{}: {} processes, by {}\n{}", is_live ? "\x1b[H\x1b[J" : "",
                                 report->problems.empty() ? "complete" : "partial",
                                 report->get_member_count(), escape_control_characters(sort_field),
                                 format_table(build_table(report->document.at("result"), sort_field))));
    if (!status) return forward_error(status);
    for (Problem& problem : report->problems) problem.members = abbreviate_members(problem.members);
    const ExitStatus exit_status = conclude_report(*report);
    if (iteration == iteration_count) return exit_status;
    std::this_thread::sleep_for(arguments.interval);
  }
}

}  // namespace

void add_top_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<TopArguments>();
  CLI::App& command =
      add_tool(command_line, "top", "Shows the processes with the highest usage, live.", arguments, run_top);
  command.add_option("JOB", arguments->job, "Shows only this job's ranks.");
  command
      .add_option("-s,--sort", arguments->sort_field,
                  "A numeric field of `status` (default: cpu_percent, or else rss_kb).")
      ->type_name("FIELD");
  command.add_option("-k,--rows", arguments->row_count,
                     "The number of processes (default: what fits the terminal, or 20).");
  command.add_option("-n,--iterations", arguments->iteration_count,
                     "The number of samples; 0 is unlimited (default: 0 on a terminal, or 1).");
  add_duration_option(command, "--interval", arguments->interval, "The time between samples (default: 2s).");
}

}  // namespace tgfs::tools
