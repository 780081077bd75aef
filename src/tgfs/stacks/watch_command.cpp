// `tgfs watch`, which waits beside a job until it hangs.
#include <filesystem>
#include <thread>

#include "runtime/session/private_file.h"
#include "tgfs/stacks/elastic_launcher.h"
#include "tgfs/stacks/group_selection.h"
#include "tgfs/stacks/job_observer.h"
#include "tgfs/stacks/job_selection.h"
#include "tgfs/stacks/render.h"
#include "tgfs/stacks/sampling.h"
#include "tgfs/stacks/stacks_command.h"
#include "tgfs/stacks/temporary_session.h"

namespace tgfs::stacks {
namespace {

constexpr Duration kMaxInterval = std::chrono::seconds(30);
constexpr int kIntervalsPerWindow = 5;

struct WatchOptions : Options {
  Duration hang_timeout = std::chrono::minutes(10);
  std::string output_path = "tgfs-report.json";
};

Duration get_interval(const WatchOptions& options) {
  return std::min(kMaxInterval, options.hang_timeout / kIntervalsPerWindow);
}

// Observes the job until it advances or ends, or for the whole timeout.
Result<JobDiagnosis> observe_window(client::Session& session, const WatchOptions& options,
                                    RankNames& rank_names) {
  auto observer = JobObserver::open(session, options);
  if (!observer) return forward_error(observer);
  while (true) {
    if (const Status status = observer->take_sample(); !status) return forward_error(status);
    if (!observer->has_live_rank()) return make_error(ENOENT, "the job has ended");
    JobDiagnosis diagnosis = observer->diagnose(rank_names);
    // A proof can need a few more samples.
    const bool is_due = diagnosis.duration >= options.hang_timeout;
    const bool is_decidable = diagnosis.decision_delay && diagnosis.duration + *diagnosis.decision_delay <
                                                              options.hang_timeout + kMaxInterval;
    if (diagnosis.verdict == diagnosis::Verdict::kProgressing || (is_due && !is_decidable)) return diagnosis;
    std::this_thread::sleep_for(is_due ? options.interval : get_interval(options));
  }
}

Result<ExitStatus> report_hang(client::Session& session, const WatchOptions& options,
                               JobDiagnosis diagnosis) {
  auto file = open_stacks(session, options);
  auto report = file ? sample_job(session, options, *file) : forward_error(file);
  if (!report) return forward_error(report);
  report->diagnosis = std::move(diagnosis);
  complete_report(session, options, *file, *report);
  // The job is hung whether or not the report can be saved, and the text then is all that remains of it.
  const Status saved = write_output_file(options.output_path, render_json(*report));
  print_diagnostic(saved ? "saved the report in " + options.output_path : saved.error().message);
  if (const Status written = write_output(join_chunks(render_text(*report, {}))); !written)
    print_diagnostic(written.error().message);
  return ExitStatus::kHung;
}

Result<ExitStatus> watch_job(client::Session& session, WatchOptions options) {
  if (options.selects_group()) {
    if (const Status status = select_group(session, options); !status) return forward_error(status);
  }
  const std::string requested_job = options.job;
  // A batch script can run further steps, and its end also ends this command.
  const bool awaits_later_jobs = requested_job.empty() && std::getenv("SLURM_JOB_ID") != nullptr;
  bool has_seen_job = false;
  TimePoint next_window_time;
  std::string last_summary;
  std::optional<ElasticLauncher> launcher;
  Status launcher_status;
  const auto find_job = [&]() -> Result<std::string> {
    if (options.group) return options.job;
    auto job = requested_job.empty() ? select_largest_job(session) : select_job(session, requested_job);
    if (job && !launcher) {
      if (auto found = ElasticLauncher::find(session, *job)) {
        launcher = std::move(*found);
        launcher_status = {};
      } else if (found.error().code != ENOENT && found.error().code != ESRCH) {
        launcher_status = forward_error(found);
      }
    }
    if (job || job.error().code != ENOENT) return job;
    const auto listing = session.list_directory("jobs");
    if (!listing) return forward_error(listing);
    // A restart can change the job's name.
    for (const DirectoryEntry& entry : listing->entries) {
      if (entry.name == requested_job || (launcher && launcher->has_started(session, entry.name)))
        return entry.name;
    }
    const bool may_continue = !listing->missing_nodes.empty() || (launcher && launcher->may_be_alive());
    if (may_continue) return make_error(EHOSTUNREACH, "the job has no visible rank");
    if (launcher_status) return job;
    return make_error(EIO, "the job has ended or is restarting, and its launcher could not be read: {}",
                      launcher_status.error().message);
  };
  while (true) {
    RankNames rank_names = options.make_rank_names();
    const auto job = find_job();
    if (job && Clock::now() < next_window_time) {
      std::this_thread::sleep_for(get_interval(options));
      continue;
    }
    auto diagnosis = job.and_then([&](const std::string& name) {
      options.job = name;
      has_seen_job = true;
      return observe_window(session, options, rank_names);
    });
    if (!diagnosis) {
      const int code = diagnosis.error().code;
      if (code != ENOENT && code != EHOSTUNREACH) return forward_error(diagnosis);
      // The membership of a group is fixed, so no restart can follow the exit of its members.
      if (code == ENOENT && (options.group || (!job && has_seen_job && !awaits_later_jobs)))
        return ExitStatus::kComplete;
      std::this_thread::sleep_for(get_interval(options));
      continue;
    }
    if (diagnosis->verdict == diagnosis::Verdict::kHung)
      return report_hang(session, options, std::move(*diagnosis));
    // Sampling slows a job, so one that advances is left alone for a while.
    if (diagnosis->verdict == diagnosis::Verdict::kProgressing)
      next_window_time = Clock::now() + options.hang_timeout / kIntervalsPerWindow;
    const bool is_undetermined = diagnosis->verdict == diagnosis::Verdict::kUndetermined;
    if (is_undetermined && std::exchange(last_summary, diagnosis->summary) != diagnosis->summary)
      print_diagnostic(format_verdict(*diagnosis) + ": " + diagnosis->summary);
  }
}

Result<ExitStatus> run_watch(const CommandContext& context, const WatchOptions& options) {
  const std::filesystem::path directory = std::filesystem::absolute(options.output_path).parent_path();
  if (access(directory.c_str(), W_OK) != 0) return make_system_error("--output " + options.output_path);
  if (options.hang_timeout < std::chrono::seconds(1))
    return make_error(EINVAL, "--after must be at least 1s, got {}", format_duration(options.hang_timeout));
  return run_in_session(context, options.launch_arguments, [&](client::Session& session, const std::string&) {
    return watch_job(session, options);
  });
}

}  // namespace
}  // namespace tgfs::stacks

void tgfs::add_watch_command(CommandLine& command_line) {
  const auto options = std::make_shared<stacks::WatchOptions>();
  options->shows_lines = true;
  CLI::App& command = command_line.add_command(
      "watch", "Waits until a job ends or hangs. For a hang, saves a report and exits with status 4.",
      [options](const CommandContext& context) { return stacks::run_watch(context, *options); });
  command.add_option("JOB", options->job, "The job's name. Default: the job with the most ranks.");
  add_duration_option(command, "--after", options->hang_timeout,
                      "The time without progress that is a hang (default: 10m).");
  add_text_option(command, "-o,--output", "FILE", options->output_path,
                  "The report (default: tgfs-report.json).");
  add_timeout_option(command, options->timeout);
  stacks::add_group_options(command, *options);
  stacks::add_launch_options(command, options->launch_arguments);
}
