#include "tgfs/stacks/stacks_command.h"

#include <fcntl.h>
#include <malloc.h>
#include <re2/re2.h>
#include <sys/prctl.h>
#include <unistd.h>

#include "base/selectors/options.h"
#include "base/sets/name_set.h"
#include "tgfs/command/options.h"
#include "tgfs/file_tools/display.h"
#include "tgfs/stacks/comparison.h"
#include "tgfs/stacks/group_selection.h"
#include "tgfs/stacks/job_selection.h"
#include "tgfs/stacks/job_stop.h"
#include "tgfs/stacks/nccl_ranks.h"
#include "tgfs/stacks/render.h"
#include "tgfs/stacks/sampling.h"
#include "tgfs/stacks/saved_report.h"
#include "tgfs/stacks/symbol_progress.h"
#include "tgfs/stacks/temporary_session.h"

namespace tgfs::stacks {
namespace {

constexpr uint32_t kMaxSampleCount = 10000;

Chunks render_report(const Report& report, const std::string& format) {
  if (format == "json") return {make_bytes(render_json(report))};
  if (format == "html") return {make_bytes(render_html(report))};
  if (format == "dot") return {make_bytes(render_dot(report))};
  if (format == "folded") return {make_bytes(render_folded(report))};
  const bool is_terminal = isatty(STDOUT_FILENO) != 0;
  return render_text(report, {.is_abbreviated = is_terminal,
                              .has_color = is_terminal && std::getenv("NO_COLOR") == nullptr});
}

Status write_chunks(const Chunks& chunks) {
  // Saves ext4's delayed allocation of each block. A failure, as on a pipe, does not affect the writes.
  ::fallocate(STDOUT_FILENO, FALLOC_FL_KEEP_SIZE, ::lseek(STDOUT_FILENO, 0, SEEK_CUR),
              static_cast<off_t>(count_bytes(chunks)));
  // For a write of 2 MiB or more, the page cache allocates huge pages; see `print_stacks` for their cost.
  constexpr size_t kMaxSliceBytes = size_t{256} << 10;
  for (const Bytes& chunk : chunks) {
    for (size_t offset = 0; offset < chunk.view.size(); offset += kMaxSliceBytes) {
      if (Status status = write_output(chunk.view.substr(offset, kMaxSliceBytes)); !status) return status;
    }
  }
  return {};
}

Result<ExitStatus> print_report(Report report, const Options& options) {
  if (options.format != "text") tools::print_problems(report.accounting.problems);
  if (options.compare_path.empty()) {
    if (const Status status = write_chunks(render_report(report, options.format)); !status)
      return forward_error(status);
    return get_exit_status(report.is_complete());
  }
  const auto earlier = load_report(options.compare_path);
  if (!earlier) return forward_error(earlier);
  if (options.format != "text") tools::print_problems(earlier->accounting.problems);
  const ExitStatus status = get_exit_status(earlier->is_complete() && report.is_complete());
  return render_comparison(*earlier, std::move(report), options.format).and_then(write_output).map([&] {
    return status;
  });
}

// The stop and the samples have different memberships: a node can miss the first and answer the others.
Result<Report> sample_stopped_job(client::Session& session, const Options& options, client::File& file) {
  Result<Report> report = sample_job(session, options, file);
  if (!report) return report;
  report->unstopped_ranks = report->sampled_ranks - find_stopped_ranks(session, options, *report);
  return report;
}

// Opens the stacks unless `file` has them.
Result<ExitStatus> print_job(client::Session& session, const std::string& session_directory,
                             const Options& options, EarlyResult& early,
                             std::optional<client::File> file = {}) {
  Result<Report> report;
  Result<bool> is_control_complete = true;
  const auto take_samples = [&] {
    const SymbolProgress progress(session_directory);
    auto stacks = file ? std::move(*file) : open_stacks(session, options);
    report = std::move(stacks).and_then([&](client::File&& opened) {
      file = std::move(opened);
      return options.stops_job ? sample_stopped_job(session, options, *file)
                               : sample_job(session, options, *file);
    });
  };
  std::vector<std::string> unconfirmed_sets;
  if (options.stops_job) {
    is_control_complete =
        run_with_job_stopped(session, session_directory, options, take_samples, unconfirmed_sets);
  } else {
    take_samples();
  }
  if (!is_control_complete) return forward_error(is_control_complete);
  if (!report) return forward_error(report);
  for (const std::string& ranks : unconfirmed_sets)
    report->unstopped_ranks |= report->sampled_ranks & report->rank_names.parse_set(ranks);
  if (!report->unstopped_ranks.empty()) report->accounting.document["status"] = "partial";

  const bool has_stragglers =
      std::ranges::count(report->accounting.problems, kStragglerErrorName, &tools::Problem::error_name) > 0;
  if (!early.begin_output(options.job + encode_value(report->sampled_ranks), has_stragglers))
    return get_exit_status(report->is_complete());
  report->session_id = read_session_id(session_directory);
  complete_report(session, options, file.value(), *report);
  if (options.format != "text" && !report->unstopped_ranks.empty())
    print_diagnostic(report->rank_names.format_set(report->unstopped_ranks) +
                     ": read without a confirmed stop");
  return print_report(std::move(*report), options).map([&](ExitStatus status) {
    return *is_control_complete ? status : ExitStatus::kPartial;
  });
}

Result<ExitStatus> print_stacks(client::Session& session, const std::string& session_directory,
                                Options options, EarlyResult& early) {
  options.skips_stragglers = early.skips_stragglers();
  // A VM with free page reporting returns free huge pages to its host, and their next use costs several times
  // the page faults that they save (journal/serial-part.md). Child processes inherit this setting, so it
  // follows the start of a temporary session.
  ::prctl(PR_SET_THP_DISABLE, 1UL, 0UL, 0UL, 0UL);
  if (options.selects_group())
    return select_group(session, options).and_then([&] {
      return print_job(session, session_directory, options, early);
    });
  // A job's exact name saves the listing, which reaches every node. The ID of a Slurm job is an alias
  // that can name a different step on each node.
  if (RE2::FullMatch(options.job, R"(\w[\w.-]*)") && !RE2::FullMatch(options.job, R"(\d+)")) {
    auto status = print_job(session, session_directory, options, early);
    if (status || (status.error().code != ENOENT && status.error().code != EHOSTUNREACH)) return status;
  } else if (!options.stops_job) {
    // One node's jobs suggest the choice, and the open returns those of all nodes to confirm it.
    Options guess = options;
    guess.job = find_listed_job(session.guess_jobs(), options.job);
    auto file =
        guess.job.empty() ? make_error(ENOENT, "no guess") : open_stacks(session, guess, kSurveyJobsFlag);
    const auto survey = file.and_then(&client::File::get_survey);
    if (survey && find_listed_job(survey->job_names, options.job) == guess.job)
      return print_job(session, session_directory, guess, early, std::move(*file));
  }
  const auto job = select_job(session, options.job, options.skips_stragglers);
  if (!job) return forward_error(job);
  options.job = *job;
  return print_job(session, session_directory, options, early);
}

Result<ExitStatus> run_stacks(const CommandContext& context, const Options& options) {
  // The sets of scattered ranks take megabytes each. By default, each would be a new mapping, with page
  // faults.
  constexpr int kMaxHeapBlockBytes = 32 << 20;
  ::mallopt(M_MMAP_THRESHOLD, kMaxHeapBlockBytes);
  ::mallopt(M_TRIM_THRESHOLD, 4 * kMaxHeapBlockBytes);
  if (!options.evidence_path.empty() && !options.needs_diagnosis())
    return make_error(EINVAL, "--save-evidence needs the format text, json or html, got {}", options.format);
  if (!options.load_path.empty())
    return load_report(options.load_path).and_then([&](Report&& report) {
      return print_report(std::move(report), options);
    });
  return run_in_session(
      context, options.launch_arguments, [&](client::Session& session, const std::string& directory) {
        return EarlyResult::run_reader(options.can_show_early_result(), [&](EarlyResult& early) {
          return print_stacks(session, directory, options, early);
        });
      });
}

// Each check returns the error message, or an empty string.
std::string check_ranks(const std::string& text) { return text == "all" ? "" : check_number_set(text); }

std::string check_pattern(const std::string& text) { return RE2(text, RE2::Quiet).error(); }

void add_sampling_options(CLI::App& command, Options& options) {
  const auto add_option = [&](const char* name, const char* type_name, auto& value, const char* description) {
    return command.add_option(name, value, description)->type_name(type_name)->capture_default_str();
  };
  command.add_flag("-l,--lines", options.shows_lines, "Shows source lines and inlined calls.");
  command.add_flag("-t,--threads", options.shows_threads, "Shows all threads, not only the main thread.");
  command.add_flag("--children", options.shows_children, "Shows each rank's descendants below it.");
  command.add_flag("--native", options.shows_native_frames,
                   "Shows a Python interpreter's own frames instead of the Python frames.");
  command.add_flag("--by-name", options.merges_by_name,
                   "Merges functions with equal names, such as those of two builds.");
  command.add_flag("--stop", options.stops_job,
                   "Stops the ranks during the read, and resumes them afterwards.");
  add_option("--ranks", "SET", options.ranks, "The ranks, such as 0-15,32.")->check(check_ranks);
  CLI::Option* cut = add_option("--cut", "REGEX", options.cut, "Drops the frames below the first match.")
                         ->check(check_pattern);
  command
      .add_flag_callback(
          "--no-cut", [&options] { options.cut.clear(); }, "Shows the frames inside communication calls.")
      ->excludes(cut);
  add_option("-n,--samples", "N", options.sample_count, "Reads N times, and adds the diagnosis.")
      ->check(CLI::Range(1U, kMaxSampleCount).description(""));
  add_duration_option(command, "--interval", options.interval,
                      fmt::format("The time between samples (default: {}ms).",
                                  options.interval / std::chrono::milliseconds(1)));
  add_timeout_option(command, options.timeout);
  add_option("--format", "FORMAT", options.format, "text, json, dot, folded or html.")
      ->check(CLI::IsMember({"text", "json", "dot", "folded", "html"}).description(""));
}

CLI::App& add_job_command(CommandLine& command_line, const std::string& name, const std::string& description,
                          const std::shared_ptr<Options>& options) {
  CLI::App& command = command_line.add_command(
      name, description, [options](const CommandContext& context) { return run_stacks(context, *options); });
  command.add_option("JOB", options->job, "The job's name. Optional if there is only one job.");
  add_sampling_options(command, *options);
  add_group_options(command, *options);
  add_launch_options(command, options->launch_arguments);
  return command;
}

}  // namespace
}  // namespace tgfs::stacks

void tgfs::add_stacks_command(CommandLine& command_line) {
  const auto options = std::make_shared<stacks::Options>();
  CLI::App& command =
      stacks::add_job_command(command_line, "stacks", "Shows the merged stacks of a job.", options);
  CLI::Option* load = add_text_option(command, "--load", "FILE", options->load_path,
                                      "Shows a saved JSON report instead of a job.");
  // A saved report has been sampled already.
  for (CLI::Option* option : command.get_options()) {
    if (option != load && !option->check_name("--format") && !option->check_name("--session") &&
        !option->check_name("--help"))
      load->excludes(option);
  }
  add_text_option(command, "--compare", "FILE", options->compare_path,
                  "Shows the changes since a saved JSON report.")
      ->check(CLI::Validator(CLI::ExistingFile).description(""));
}

void tgfs::add_diagnose_command(CommandLine& command_line) {
  const auto options = std::make_shared<stacks::Options>();
  options->shows_lines = true;
  options->sample_count = 10;
  options->has_fixed_duration = true;
  options->interval = std::chrono::milliseconds(300);
  options->max_extension = std::chrono::seconds(30);
  CLI::App& command = stacks::add_job_command(
      command_line, "diagnose", "Tells whether a job is hung or stalled, and which ranks cause it.", options);
  command.remove_option(command.get_option("--stop"));
  command.add_flag("--gpu-frames", options->shows_gpu_frames,
                   "Adds the first suspect's kernel, from cuda-gdb. That stops the rank for seconds.");
  stacks::add_nccl_status_option(command, *options);
  add_text_option(command, "--save-evidence", "FILE", options->evidence_path,
                  "Saves the input of the diagnosis, for the report of a wrong verdict.");
  command.get_option("--samples")
      ->check(CLI::Range(2U, stacks::kMaxSampleCount).description(""))
      ->each([options](const std::string&) { options->has_fixed_duration = false; });
}
