// `tgfs watch`, which waits beside a job and reports its stalls, its hang and its crash.
#include <csignal>

#include "base/common/file_descriptor.h"
#include "base/common/parsing.h"
#include "runtime/session/private_file.h"
#include "tgfs/launch/interruption.h"
#include "tgfs/stacks/crash_monitor.h"
#include "tgfs/stacks/group_selection.h"
#include "tgfs/stacks/job_monitor.h"
#include "tgfs/stacks/nccl_ranks.h"
#include "tgfs/stacks/rank_group.h"
#include "tgfs/stacks/render.h"
#include "tgfs/stacks/sampling.h"
#include "tgfs/stacks/stacks_command.h"
#include "tgfs/stacks/temporary_session.h"
#include "tgfs/stacks/watch_target.h"

namespace tgfs::stacks {
namespace {

constexpr std::string_view kScriptName = "the batch script";
// A crash, or the progress that a short step is, is seen only in a job that has been found.
constexpr Duration kMaxJobSearchInterval = std::chrono::seconds(1);
constexpr int kMinJobSearchCount = 40;  // In each `--after`.

struct WatchOptions : Options {
  Duration stall_timeout = std::chrono::minutes(10);
  std::string exit_verdict = "hung";
  std::string output_path = "tgfs-report.json";
  CrashOptions crash;
};

// Performs the I/O for the decisions of StallTracker and EndDetector.
class Watcher {
 public:
  // The arguments outlive it.
  Watcher(client::Session& session, const std::string& session_directory, const WatchOptions& options)
      : session_(session),
        session_directory_(session_directory),
        options_(options),
        target_(session, session_directory, options) {}

  Result<ExitStatus> run() {
    if (options_.crash.holds_crashes) {
      if (const Status status = crashes_.start_cleanup_process(session_); !status)
        return forward_error(status);
      catch_interruptions();
    }
    for (Status waited;; waited = wait_for_round()) {
      if (!waited) return forward_error(waited);
      if (const auto status = handle_crash()) return *status;
      const auto listing = target_.list_jobs();
      if (!listing && is_transient_failure(listing.error().code)) continue;
      if (!listing) return forward_error(listing);
      update_monitors(*listing);
      const Result<bool> may_have_ranks = sample_jobs();
      if (!may_have_ranks) return forward_error(may_have_ranks);
      if (const auto status = handle_crash()) return *status;
      if (const auto status = handle_event(tracker_.take_event(Clock::now()))) return *status;
      if (has_live_job()) {
        record_presence();
        continue;
      }
      const Result<bool> has_ended = check_end(*may_have_ranks || !listing->is_complete);
      if (!has_ended) return forward_error(has_ended);
      if (!*has_ended) continue;
      const std::optional<WatchOutcome> outcome = crashes_.get_outcome();
      if (const auto status = handle_crash()) return *status;
      if (outcome) return conclude_watch(*outcome);
    }
  }

 private:
  // Returns early if a job has started, crashed or ended.
  Status wait_for_round() {
    const TimePoint round_time = tracker_.get_next_round_time(Clock::now());
    const bool is_searching = !has_live_job() || target_.has_all_steps();
    const Duration interval = std::min(kMaxJobSearchInterval, options_.stall_timeout / kMinJobSearchCount);
    while (!crashes_.wait_until(std::min(round_time, Clock::now() + interval)) && Clock::now() < round_time) {
      if (Status status = check_interruption(); !status) return status;
      if (!is_searching) continue;
      const auto listing = target_.list_jobs();
      if (!listing && is_transient_failure(listing.error().code)) continue;
      if (!listing || !std::ranges::includes(listed_jobs_, listing->jobs)) break;
    }
    return check_interruption();
  }

  bool has_live_job() const {
    return std::ranges::any_of(monitors_, [](const auto& entry) { return entry.second.has_response(); });
  }

  std::optional<ExitStatus> handle_crash() {
    std::optional<Report> report = crashes_.take_report();
    if (!report) return std::nullopt;
    save_report(*report);
    return ExitStatus::kCrashed;
  }

  Result<ExitStatus> conclude_watch(const WatchOutcome& outcome) const {
    const Result<bool> has_failed = outcome.has_failed(end_detector_.has_slurm_job_ended_normally());
    if (const std::string gaps = outcome.describe_gaps(); has_failed && !gaps.empty())
      print_diagnostic("some exit statuses are unknown: " + gaps);
    return has_failed.map([](bool value) { return value ? ExitStatus::kCrashed : ExitStatus::kComplete; });
  }

  // A step that only awaits a signal may be a placeholder that the batch script will end.
  static bool is_placeholder(const JobMonitor& monitor) {
    return monitor.has_response() && monitor.get_diagnosis().awaits_only_signals;
  }

  bool has_main_step() const {
    return std::ranges::any_of(monitors_, [](const auto& entry) {
      return entry.first != kScriptName && !is_placeholder(entry.second);
    });
  }

  // Beside a placeholder, the script's own commands count as a further step.
  bool needs_script(const WatchTarget::Listing& listing) {
    const bool has_placeholder = std::ranges::any_of(monitors_, [&](const auto& entry) {
      return listing.jobs.contains(entry.first) && is_placeholder(entry.second);
    });
    if (!target_.has_all_steps() || !has_placeholder) return false;
    if (!script_options_) script_options_ = target_.select_batch_script(options_);
    return script_options_.has_value();
  }

  void update_monitors(WatchTarget::Listing listing) {
    listed_jobs_ = listing.jobs;
    if (needs_script(listing)) listing.jobs.emplace(kScriptName);
    for (auto entry = monitors_.begin(); entry != monitors_.end();) {
      // A job whose nodes do not answer is not listed.
      if (!listing.is_complete && entry->second.has_window()) listing.jobs.insert(entry->first);
      if (listing.jobs.contains(entry->first)) {
        ++entry;
        continue;
      }
      entry->second.close_window();
      last_monitor_ = std::move(entry->second);
      entry = monitors_.erase(entry);
    }
    Options options = options_;
    for (const std::string& job : listing.jobs) {
      options.job = job;
      monitors_.try_emplace(job, session_, job == kScriptName ? *script_options_ : options);
      if (listed_jobs_.contains(job)) crashes_.add_job(session_, options);
    }
    tracker_.set_jobs(Clock::now(), listing.jobs);
  }

  // Returns whether a rank may exist.
  Result<bool> sample_jobs() {
    bool may_have_ranks = false;
    for (auto& [job, monitor] : monitors_) {
      if (!tracker_.needs_sample(Clock::now(), job)) {
        may_have_ranks = true;
        continue;
      }
      const TimePoint time = Clock::now();
      Result<WindowSample> sample = monitor.take_sample();
      // A placeholder is ended with the steps that work, so it proves nothing about a job that has such a
      // step.
      if (sample && sample->verdict == diagnosis::Verdict::kHung && is_placeholder(monitor) &&
          has_main_step())
        sample->verdict = diagnosis::Verdict::kStalled;
      const int code = sample ? 0 : sample.error().code;
      // Ranks are ambiguous while they run a subcommand. One unreadable step leaves the others watched.
      const bool is_transient = code == ENOENT || code == ENOTUNIQ || is_transient_failure(code);
      if (!sample && !is_transient && !target_.has_all_steps()) return forward_error(sample);
      // The membership of a group is fixed, whereas a listed job can get further ranks.
      may_have_ranks |= code != ENOENT || !options_.group;
      if (!tracker_.add_sample(time, job, sample.value_or(WindowSample()))) monitor.close_window();
      if (sample && sample->verdict != diagnosis::Verdict::kUndetermined &&
          sample->duration >= options_.stall_timeout)
        monitor.keep_diagnosis();
      const std::string& summary = sample ? monitor.get_diagnosis().summary : sample.error().message;
      const bool is_first_sample = sample && monitor.get_diagnosis().sample_count == 1;
      if (tracker_.is_undetermined(time, job) && !is_first_sample &&
          std::exchange(logged_summaries_[job], summary) != summary)
        print_diagnostic(fmt::format("{} is undetermined: {}", job, summary));
    }
    std::erase_if(logged_summaries_, [&](const auto& entry) { return !monitors_.contains(entry.first); });
    return may_have_ranks;
  }

  // A step can start and end between two searches.
  bool has_recent_step() {
    const auto duration = target_.has_all_steps()
                              ? target_.get_slurm().query_time_since_step_end(target_.get_slurm_job())
                              : std::nullopt;
    return duration && tracker_.add_job_end(Clock::now(), Clock::now() - *duration);
  }

  // Returns the exit status if the event ends the watch.
  std::optional<ExitStatus> handle_event(StallEvent event) {
    using enum StallEvent::Kind;
    if (event.is_total && (event.kind == kHang || options_.exit_verdict == "stalled"))
      event.is_total = !has_recent_step();
    if (event.needs_report) report_job(monitors_.at(event.job));
    // The script may end a placeholder once its own wait has ended.
    const bool may_script_continue = event.is_total && event.kind == kHang && script_options_ &&
                                     is_placeholder(monitors_.at(event.job)) &&
                                     target_.has_other_wait(*script_options_);
    if (event.is_total && event.kind == kHang && !may_script_continue) return ExitStatus::kHung;
    if (event.is_total && options_.exit_verdict == "stalled") return ExitStatus::kStalled;
    if (event.needs_report) {
      print_diagnostic(fmt::format(
          "{} is {}, but {}; the watch goes on", event.job, event.kind == kHang ? "hung" : "stalled",
          event.is_total && !may_script_continue ? "may continue" : "another watched job may be working"));
    }
    if (event.kind == kStallEnd)
      print_diagnostic(fmt::format("the stall of {} is no longer observed", event.job));
    return std::nullopt;
  }

  // No failure changes the verdict, so each is only printed.
  void report_job(const JobMonitor& monitor) {
    const Options& options = monitor.get_options();
    const JobDiagnosis& diagnosis = monitor.get_kept_diagnosis();
    auto file = open_stacks(session_, options);
    auto report = file ? sample_job(session_, options, *file) : forward_error(file);
    if (!report) {
      return print_diagnostic(fmt::format("{}: {} The stacks could not be read: {}",
                                          format_verdict(diagnosis), diagnosis.summary,
                                          report.error().message));
    }
    report->diagnosis = diagnosis;
    complete_report(session_, options, *file, *report);
    save_report(*report);
  }

  void save_report(Report& report) {
    report.session_id = read_session_id(session_directory_);
    const Status saved = write_output_file(options_.output_path, render_json(report));
    print_diagnostic(saved ? "saved the report in " + options_.output_path : saved.error().message);
    const std::string content = join_chunks(render_text(report, {}));
    std::string_view text = content;
    // Text after the JSON would make the report unreadable.
    if (is_file_of_descriptor(options_.output_path, STDOUT_FILENO)) {
      write_all(STDERR_FILENO, text);
    } else if (const Status written = write_output(text); !written) {
      print_diagnostic(written.error().message);
    }
  }

  void record_presence() {
    end_detector_.add_presence();
    if (target_.get_slurm_job().empty() || std::exchange(has_queried_slurm_, true)) return;
    const SlurmRun run = target_.get_slurm().query_run(target_.get_slurm_job());
    end_detector_.add_slurm_run(run);
    if (run.state == SlurmRun::State::kEnded) target_.forget_slurm_job();
  }

  Result<bool> check_end(bool may_have_ranks) {
    const Result<bool> may_restart = target_.may_restart();
    RankAbsence absence{.has_seen_job = !monitors_.empty() || last_monitor_,
                        .may_have_ranks = may_have_ranks || may_restart.value_or(false),
                        .awaits_later_steps = target_.has_all_steps(),
                        .visibility = may_restart.map([](bool) {})};
    if (options_.group && !may_have_ranks && !session_.read_file(options_.group->path + "/members"))
      return make_error(ENOENT, "{} was removed during the watch", options_.group->path);
    if (!may_have_ranks && last_monitor_ && last_monitor_->has_unreachable_rank()) {
      absence.visibility =
          make_error(EIO, "the job {} is no longer watched, because a node of its ranks was removed",
                     last_monitor_->get_options().job);
    }
    if (!target_.get_slurm_job().empty()) {
      auto file = session_.open_file(
          fmt::format("nodes/@all:timeout={}:format=json/system/version", options_.timeout));
      const auto nodes = file.and_then(tools::read_report);
      absence.has_node_response = nodes && !nodes->get_members("ok").empty();
      absence.slurm_run = target_.get_slurm().query_run(target_.get_slurm_job());
    }
    return end_detector_.add_absence(Clock::now(), absence);
  }

  client::Session& session_;
  const std::string& session_directory_;
  const WatchOptions& options_;
  WatchTarget target_;
  StallTracker tracker_{options_.stall_timeout};
  EndDetector end_detector_{options_.stall_timeout};
  CrashMonitor crashes_{session_directory_, options_.crash};
  std::set<std::string> listed_jobs_;  // In the last round.
  std::map<std::string, JobMonitor> monitors_;
  std::optional<JobMonitor> last_monitor_;  // Of the job that has disappeared last.
  std::optional<Options> script_options_;
  std::map<std::string, std::string> logged_summaries_;
  bool has_queried_slurm_ = false;
};

Result<ExitStatus> run_watch(const CommandContext& context, WatchOptions options) {
  if (const Status status = check_output_file(options.output_path); !status)
    return make_error(status.error().code, "--output: {}", status.error().message);
  if (options.stall_timeout < std::chrono::seconds(1))
    return make_error(EINVAL, "--after must be at least 1s, got {}", format_duration(options.stall_timeout));
  return run_in_session(
      context, list_launch_arguments(context.session_directory, options),
      [&](client::Session& session, const std::string& session_directory) {
        // The exit status matters also if the reader of an output has exited.
        std::signal(SIGPIPE, SIG_IGN);
        options.crash.awaits_hold_end = session_directory != context.session_directory;
        const Status status = options.selects_group() ? select_group(session, options) : Status();
        return status.and_then([&] { return Watcher(session, session_directory, options).run(); });
      });
}

}  // namespace
}  // namespace tgfs::stacks

void tgfs::add_watch_command(CommandLine& command_line) {
  const auto options = std::make_shared<stacks::WatchOptions>();
  options->shows_lines = true;
  CLI::App& command = command_line.add_command(
      "watch",
      "Reports each stall of a job. Exits when the job ends, with status 4 if it is hung, or 6 if it has "
      "failed.",
      [options](const CommandContext& context) { return stacks::run_watch(context, *options); });
  command.add_option("JOB", options->job,
                     "A job's name, or a Slurm job's ID for all its steps. Default: the current Slurm job, "
                     "or else the job with the most ranks.");
  add_duration_option(command, "--after", options->stall_timeout,
                      "The time without progress that is reported (default: 10m).");
  command
      .add_option("--exit-on", options->exit_verdict,
                  "hung, or stalled to also exit with status 5 for a stall.")
      ->type_name("VERDICT")
      ->capture_default_str()
      ->check(CLI::IsMember({"hung", "stalled"}).description(""));
  CLI::Option* crash = command.add_flag("--crash", options->crash.holds_crashes,
                                        "Holds a rank that faults or aborts, saves the stacks of the job at "
                                        "that moment, and exits with status 6.");
  add_duration_option(command, "--hold", options->crash.hold_duration,
                      "Keeps that rank held for this long after the report, for `tgfs read` or a debugger.")
      ->needs(crash);
  stacks::add_nccl_status_option(command, *options);
  add_text_option(command, "-o,--output", "FILE", options->output_path,
                  "The report (default: tgfs-report.json).");
  add_timeout_option(command, options->timeout);
  stacks::add_group_options(command, *options);
  stacks::add_launch_options(command, options->launch_arguments);
}
