#include "tgfs/stacks/stacks_command.h"

#include <re2/re2.h>

#include "base/selectors/options.h"
#include "base/sets/name_set.h"
#include "tgfs/command/options.h"
#include "tgfs/file_tools/display.h"
#include "tgfs/stacks/ambiguous_ranks.h"
#include "tgfs/stacks/job_selection.h"
#include "tgfs/stacks/job_stop.h"
#include "tgfs/stacks/render.h"
#include "tgfs/stacks/sampling.h"
#include "tgfs/stacks/symbol_progress.h"
#include "tgfs/stacks/temporary_session.h"

namespace tgfs::stacks {
namespace {

constexpr uint32_t kMaxSampleCount = 10000;

std::string render_report(const Report& report, const std::string& format) {
  if (format == "json") return render_json(report);
  if (format == "html") return render_html(report);
  if (format == "dot") return render_dot(report);
  if (format == "folded") return render_folded(report);
  const bool is_terminal = isatty(STDOUT_FILENO) != 0;
  return render_text(report, {.is_abbreviated = is_terminal,
                              .has_color = is_terminal && std::getenv("NO_COLOR") == nullptr});
}

// The stop and the samples have different memberships: a node can miss the first and answer the others.
Result<Report> sample_stopped_job(client::Session& session, const Options& options) {
  Result<Report> report = sample_job(session, options);
  if (!report) return report;
  report->unstopped_ranks = report->sampled_ranks - find_stopped_ranks(session, options, *report);
  if (!report->unstopped_ranks.empty()) report->accounting.document["status"] = "partial";
  return report;
}

Result<ExitStatus> print_job(client::Session& session, const std::string& session_directory,
                             const Options& options) {
  Result<Report> report;
  Result<bool> is_control_complete = true;
  if (options.stops_job) {
    is_control_complete = run_with_job_stopped(session, session_directory, options, [&] {
      const SymbolProgress progress(session_directory);
      report = sample_stopped_job(session, options);
    });
  } else {
    const SymbolProgress progress(session_directory);
    report = sample_job(session, options);
  }
  if (!is_control_complete) return forward_error(is_control_complete);
  if (!report) return forward_error(report);

  name_rank_candidates(session, options, *report);
  if (options.format != "folded") report->stopped_ranks = find_stopped_ranks(session, options, *report);
  if (options.format != "text" && !report->unstopped_ranks.empty())
    print_diagnostic(report->rank_names.format_set(report->unstopped_ranks) +
                     ": read without a confirmed stop");
  if (options.format != "dot" && options.format != "folded") find_representatives(session, options, *report);
  if (options.format != "text") tools::print_problems(report->accounting.problems);
  return write_output(render_report(*report, options.format)).map([&] {
    return get_exit_status(report->is_complete() && *is_control_complete);
  });
}

Result<ExitStatus> print_stacks(const std::string& session_directory, Options options) {
  auto session = client::Session::connect(session_directory);
  if (!session) return forward_error(session);
  // A job's exact name saves the listing, which reaches every node. The ID of a Slurm job is an alias
  // that can name a different step on each node.
  if (RE2::FullMatch(options.job, R"(\w[\w.-]*)") && !RE2::FullMatch(options.job, R"(\d+)")) {
    auto status = print_job(*session, session_directory, options);
    if (status || (status.error().code != ENOENT && status.error().code != EHOSTUNREACH)) return status;
  }
  const auto job = select_job(*session, options.job);
  if (!job) return forward_error(job);
  options.job = *job;
  return print_job(*session, session_directory, options);
}

bool is_session_absent(const std::string& session_directory) {
  const auto session = client::Session::connect(session_directory);
  return !session && session.error().code == ECONNREFUSED;
}

Result<ExitStatus> run_stacks(const CommandContext& context, const Options& options) {
  std::vector<std::string> launch_arguments = options.launch_arguments;
  if (launch_arguments.empty()) {
    if (!is_session_absent(context.session_directory))
      return print_stacks(context.session_directory, options);
    if (const char* slurm_job = std::getenv("SLURM_JOB_ID")) launch_arguments = {"--slurm-job", slurm_job};
  }
  const auto session = start_temporary_session(std::move(launch_arguments));
  if (!session) return forward_error(session);
  return print_stacks(session->directory, options);
}

// Each check returns the error message, or an empty string.
std::string check_ranks(const std::string& text) {
  const auto ranks = parse_range_list(text);
  if (ranks && ranks->empty()) return "the set is empty";
  return ranks || text == "all" ? "" : ranks.error().message;
}

std::string check_pattern(const std::string& text) { return RE2(text, RE2::Quiet).error(); }

void add_sampling_options(CLI::App& command, Options& options) {
  const auto add_option = [&](const char* name, const char* type_name, auto& value, const char* description) {
    return command.add_option(name, value, description)->type_name(type_name)->capture_default_str();
  };
  command.add_flag("-l,--lines", options.shows_lines, "Shows source lines and inlined calls.");
  command.add_flag("-t,--threads", options.shows_threads, "Shows all threads, not only the main thread.");
  command.add_flag("--native", options.shows_native_frames,
                   "Shows a Python interpreter's own frames instead of the Python frames.");
  command.add_flag("--stop", options.stops_job,
                   "Stops the ranks during the read, and resumes them afterwards.");
  add_option("--ranks", "SET", options.ranks, "The ranks, such as 0-15,32.")->check(check_ranks);
  CLI::Option* cut = add_option("--cut", "REGEX", options.cut, "Drops the frames below the first match.")
                         ->check(check_pattern);
  command
      .add_flag_callback(
          "--no-cut", [&options] { options.cut.clear(); }, "Shows the frames inside MPI calls.")
      ->excludes(cut);
  add_option("-n,--samples", "N", options.sample_count, "Reads N times, and reports which ranks moved.")
      ->check(CLI::Range(1U, kMaxSampleCount).description(""));
  add_duration_option(command, "--interval", options.interval, "The time between samples (default: 200ms).");
  add_timeout_option(command, options.timeout);
  add_option("--format", "FORMAT", options.format, "text, json, dot, folded or html.")
      ->check(CLI::IsMember({"text", "json", "dot", "folded", "html"}).description(""));
}

void add_launch_options(CLI::App& command, std::vector<std::string>& launch_arguments) {
  const auto add_option = [&](const std::string& name, const char* type_name, const char* description) {
    const auto append_argument = [&launch_arguments, name](const std::string& value) {
      launch_arguments.insert(launch_arguments.end(), {name, value});
    };
    command.add_option_function<std::string>(name, append_argument, description)
        ->type_name(type_name)
        ->group("Temporary session (see `tgfs up`)");
  };
  add_option("--hosts", "SET", "The job's hosts.");
  add_option("--hostfile", "FILE", "The job's host file.");
  add_option("--slurm-job", "ID", "The Slurm job. Default without a session: $SLURM_JOB_ID.");
  add_option("--launcher", "ssh|srun", "How to start the daemons.");
  add_option("--network", "CIDR", "The network of the daemons.");
}

}  // namespace
}  // namespace tgfs::stacks

void tgfs::add_stacks_command(CommandLine& command_line) {
  const auto options = std::make_shared<stacks::Options>();
  CLI::App& command = command_line.add_command(
      "stacks", "Shows the merged stacks of a job.",
      [options](const CommandContext& context) { return stacks::run_stacks(context, *options); });
  command.add_option("JOB", options->job, "The job's name. Optional if there is only one job.");
  stacks::add_sampling_options(command, *options);
  stacks::add_launch_options(command, options->launch_arguments);
}
