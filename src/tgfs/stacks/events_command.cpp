// `tgfs events`, which prints the events of a job's ranks until they have all exited.
#include "base/common/text.h"
#include "tgfs/file_tools/display.h"
#include "tgfs/stacks/job_selection.h"
#include "tgfs/stacks/options.h"
#include "tgfs/stacks/stacks_command.h"

namespace tgfs::stacks {
namespace {

std::string format_event(const nlohmann::json& event, bool is_json) {
  if (is_json) return event.dump() + '\n';
  const std::string detail = event.at("detail");
  return fmt::format("{}: {}{}{}\n", event.at("members").get<std::string>(),
                     event.at("kind").get<std::string>(), detail.empty() ? "" : " ",
                     escape_control_characters(detail));
}

Result<ExitStatus> print_events(client::Session& session, Options options) {
  const auto job = select_job(session, options.job);
  if (!job) return forward_error(job);
  options.job = *job;
  const std::string path = options.format_selection(options.ranks) + ":format=json/events";
  auto file = session.open_file(path);
  if (!file) return forward_error(file);
  bool has_gap = false;
  nlohmann::json printed_outcomes;
  for (bool is_complete = true;;) {
    const auto result = tools::read_report(*file);
    if (!result && result.error().code == ESRCH) return get_exit_status(is_complete && !has_gap);
    if (!result && result.error().code == ETIMEDOUT) continue;  // The front end is paused. No event is lost.
    if (!result && result.error().code == ESTALE) {
      print_diagnostic(
          "the group was lost with its front end, so events may be missing; following the current ranks");
      has_gap = true;
      file = session.open_file(path);
      if (!file) return forward_error(file);
      continue;
    }
    if (!result) return forward_error(result);
    if (std::exchange(printed_outcomes, result->document.at("members")) != result->document.at("members")) {
      tools::print_problems(result->problems);
      if (!is_complete && result->problems.empty()) print_diagnostic("all ranks are reachable again");
    }
    is_complete = result->problems.empty();
    std::string text;
    for (const nlohmann::json& event : result->document.at("result"))
      text += format_event(event, options.format == "json");
    if (const Status status = write_output(text); !status) return forward_error(status);
  }
}

}  // namespace
}  // namespace tgfs::stacks

void tgfs::add_events_command(CommandLine& command_line) {
  const auto options = std::make_shared<stacks::Options>();
  CLI::App& command = command_line.add_command(
      "events", "Prints the exits, stops and breakpoint hits of a job's ranks, until all have exited.",
      [options](const CommandContext& context) {
        return client::Session::connect(context.session_directory).and_then([&](client::Session session) {
          return stacks::print_events(session, *options);
        });
      });
  command.add_option("JOB", options->job, "A job's name. Default: the only job.");
  add_text_option(command, "--ranks", "SET", options->ranks, "The ranks (default: all).");
  command.add_option("--format", options->format, "text, or json for one object a line.")
      ->type_name("FORMAT")
      ->check(CLI::IsMember({"text", "json"}).description(""));
  add_timeout_option(command, options->timeout);
}
