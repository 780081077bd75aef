// `tgfs watch`, which waits beside a job until it hangs.
#include <re2/re2.h>

#include <csignal>
#include <thread>

#include "base/common/lines.h"
#include "base/common/parsing.h"
#include "runtime/session/private_file.h"
#include "tgfs/launch/launch_plan.h"
#include "tgfs/launch/srun_launcher.h"
#include "tgfs/stacks/elastic_launcher.h"
#include "tgfs/stacks/group_selection.h"
#include "tgfs/stacks/hang_monitor.h"
#include "tgfs/stacks/job_selection.h"
#include "tgfs/stacks/render.h"
#include "tgfs/stacks/sampling.h"
#include "tgfs/stacks/stacks_command.h"
#include "tgfs/stacks/temporary_session.h"

namespace tgfs::stacks {
namespace {

constexpr Duration kMinNodeTimeout = std::chrono::seconds(20);
constexpr Duration kMinSlurmTimeout = std::chrono::minutes(1);
constexpr Duration kStepObservationTime = std::chrono::seconds(3);

struct WatchOptions : Options {
  Duration hang_timeout = std::chrono::minutes(10);
  std::string output_path = "tgfs-report.json";
};

// Returns the Slurm job whose end also ends the watched job, or an empty string.
std::string find_slurm_job(const WatchOptions& options, const std::string& default_job) {
  static const re2::LazyRE2 step_name{R"((\d+)\.\d+)"};
  const std::vector<std::string>& arguments = options.launch_arguments;
  if (const auto option = std::ranges::find(arguments, "--slurm-job"); option != arguments.end())
    return *std::next(option);
  if (std::string id; RE2::FullMatch(options.job, *step_name, &id)) return id;
  return default_job;
}

Status make_requeue_error(const std::string& job) {
  return make_error(EIO, "Slurm job {} was requeued, which ended its node servers: watch its next run again",
                    job);
}

// Returns ESHUTDOWN if `state` says that the Slurm job `job` has ended, and EIO if it was requeued.
Status check_job_state(const std::string& job, const Result<std::string>& state) {
  static const re2::LazyRE2 final_state{
      "BOOT_FAIL|CANCELLED|COMPLETED|DEADLINE|FAILED|NODE_FAIL|OUT_OF_MEMORY|PREEMPTED|TIMEOUT"};
  if (state ? RE2::FullMatch(*state, *final_state) : state.error().code == ENOENT)
    return make_error(ESHUTDOWN, "Slurm job {} has ended", job);
  if (state && (*state == "PENDING" || *state == "SPECIAL_EXIT" || state->starts_with("REQUEUE")))
    return make_requeue_error(job);
  return {};
}

// Node servers end with their Slurm job, and so cannot report its end. Returns ESHUTDOWN if it has ended, and
// EIO if it runs again without them. No node has answered since `answer_time`.
Status check_slurm_job(const WatchOptions& options, const std::string& job, TimePoint answer_time) {
  if (job.empty()) return {};
  const auto state = query_job_state(job);
  if (Status status = check_job_state(job, state); !status) return status;
  const Duration timeout = std::max(options.hang_timeout, kMinNodeTimeout);
  if (state == "RUNNING" && Clock::now() > answer_time + timeout)
    return make_error(EIO,
                      "Slurm job {} is running, but no node server has answered for {}, as after a requeue",
                      job, format_duration(timeout));
  return {};
}

// Returns an empty string unless the Slurm job `job` is running.
std::string query_start_time(const std::string& job) {
  if (job.empty()) return "";
  const Result<SlurmJob> run = query_slurm_job(job, kStateQueryTimeout);
  return run ? run->start_time : "";
}

// The ranks have exited. Returns EIO if a requeue of the Slurm job `job`, whose watched run began at
// `start_time`, has ended them. A job is COMPLETING both after its end and after a requeue.
Result<ExitStatus> confirm_job_end(const WatchOptions& options, const std::string& job,
                                   const std::string& start_time) {
  if (job.empty()) return ExitStatus::kComplete;
  const Duration timeout = std::max(options.hang_timeout, kMinSlurmTimeout);
  for (TimePoint answer_time = Clock::now();;) {
    const Result<std::string> state = query_job_state(job);
    if (const Status status = check_job_state(job, state); !status) {
      if (status.error().code == ESHUTDOWN) return ExitStatus::kComplete;
      return forward_error(status);
    }
    if (state == "RUNNING" && !start_time.empty()) {
      const std::string current_start_time = query_start_time(job);
      if (current_start_time == start_time) return ExitStatus::kComplete;
      if (!current_start_time.empty()) return forward_error(make_requeue_error(job));
    } else if (state == "COMPLETING") {
      answer_time = Clock::now();
    } else if (state || start_time.empty()) {  // Without `start_time`, this host may have no Slurm client.
      return ExitStatus::kComplete;
    }
    if (Clock::now() > answer_time + timeout) {
      return make_error(EIO,
                        "the ranks have exited, and Slurm has not said for {} whether it requeued job {}",
                        format_duration(timeout), job);
    }
    std::this_thread::sleep_for(get_sample_interval(options.hang_timeout));
  }
}

// Returns the `--slurm-job` of the session, or an empty string.
std::string load_session_job(const std::string& session_directory) {
  const Result<SessionDirectory> directory = SessionDirectory::open(session_directory);
  const std::optional<LaunchPlan> plan = directory ? load_plan(*directory) : std::nullopt;
  return plan ? plan->remote.slurm_job : "";
}

// Other allocations on this host have the same default session directory.
bool is_started_in_allocation(const std::string& session_directory, const std::string& allocation) {
  const Result<SessionDirectory> directory = SessionDirectory::open(session_directory);
  const std::optional<pid_t> pid = directory ? directory->find_front_end_pid() : std::nullopt;
  const std::string variables = pid ? read_file(fmt::format("/proc/{}/environ", *pid)).value_or("") : "";
  return std::ranges::count(split_fields(variables, '\0'), "SLURM_JOB_ID=" + allocation) > 0;
}

// Returns the options of a temporary session. A session of another Slurm job does not show this allocation.
std::vector<std::string> list_launch_arguments(const CommandContext& context, const WatchOptions& options) {
  const char* allocation = std::getenv("SLURM_JOB_ID");
  if (allocation == nullptr || !options.job.empty() || options.selects_group() ||
      !options.launch_arguments.empty())
    return options.launch_arguments;
  const std::string session_job = load_session_job(context.session_directory);
  if (session_job.empty() || session_job == allocation ||
      is_started_in_allocation(context.session_directory, allocation) ||
      query_job_state(allocation) != "RUNNING")
    return {};
  return {"--slurm-job", allocation};
}

// The name of mpirun's job does not have the Slurm job's ID, which is an alias. Returns whether `id` is that
// alias of a job, rather than its name.
bool is_slurm_alias(client::Session& session, const std::string& id) {
  if (!parse_unsigned<uint32_t>(id)) return false;
  const auto listing = session.list_directory("jobs");
  if (!listing || std::ranges::count(listing->entries, id, &DirectoryEntry::name) > 0) return false;
  const auto attributes = session.stat_path("jobs/" + id);
  return attributes || attributes.error().code == ENOTUNIQ;
}

// Whether the running job `job` and `other_job` are groups of one MPI_Comm_spawn.
bool is_related_group(client::Session& session, const std::string& job, const std::string& other_job) {
  if (get_job_family(job) != get_job_family(other_job)) return false;
  if (!parse_unsigned<uint32_t>(job)) return true;
  // Other launchers than Open MPI's give consecutive numbers to unrelated jobs.
  const auto file = session.read_file(fmt::format("jobs/{}/0/communication", job));
  return file && evidence::parse_communication(file->data)
                     .value_or(evidence::Communication())
                     .library.starts_with("Open MPI");
}

// Returns another job of the Slurm job of `options.job` that is not hung at present, or an empty string.
std::string find_active_step(client::Session& session, WatchOptions options) {
  const auto listing = session.list_directory("jobs");
  if (!listing || listing->entries.size() < 2) return "";
  const std::string hung_job = options.job;
  const std::string slurm_job = read_slurm_job(session, hung_job);
  for (const DirectoryEntry& entry : listing->entries) {
    if (slurm_job.empty() || entry.name == hung_job || read_slurm_job(session, entry.name) != slurm_job)
      continue;
    options.job = entry.name;
    RankNames rank_names = options.make_rank_names();
    const auto diagnosis = HangMonitor(session, options, std::min(options.hang_timeout, kStepObservationTime))
                               .observe_window(rank_names, [](bool) { return Status(); });
    if (!diagnosis || diagnosis->verdict != diagnosis::Verdict::kHung) return entry.name;
  }
  return "";
}

Result<ExitStatus> report_hang(client::Session& session, const std::string& session_directory,
                               const WatchOptions& options, JobDiagnosis diagnosis) {
  auto file = open_stacks(session, options);
  auto report = file ? sample_job(session, options, *file) : forward_error(file);
  if (!report) return forward_error(report);
  report->diagnosis = std::move(diagnosis);
  report->session_id = read_session_id(session_directory);
  complete_report(session, options, *file, *report);
  // The job is hung whether or not the report can be saved, and the text then is all that remains of it.
  const Status saved = write_output_file(options.output_path, render_json(*report));
  print_diagnostic(saved ? "saved the report in " + options.output_path : saved.error().message);
  const std::string content = join_chunks(render_text(*report, {}));
  std::string_view text = content;
  // Text after the JSON would make the report unreadable.
  if (is_file_of_descriptor(options.output_path, STDOUT_FILENO)) {
    write_all(STDERR_FILENO, text);
  } else if (const Status written = write_output(text); !written) {
    print_diagnostic(written.error().message);
  }
  return ExitStatus::kHung;
}

Result<ExitStatus> watch_job(client::Session& session, const std::string& session_directory,
                             WatchOptions options) {
  if (options.selects_group()) {
    if (const Status status = select_group(session, options); !status) return forward_error(status);
  }
  std::string requested_job = options.job;
  const std::string job_argument = options.job;
  const char* variable = std::getenv("SLURM_JOB_ID");
  const std::string allocation = variable != nullptr ? variable : "";
  // A shell can outlive its allocation, as under tmux. A job that is seen after that end is no part of it.
  const Status allocation_status = check_slurm_job(options, allocation, Clock::now());
  const bool is_allocation_stale = !allocation_status && allocation_status.error().code == ESHUTDOWN;
  // A batch script can run further steps, and its end also ends this command.
  const bool awaits_later_jobs = requested_job.empty() && variable != nullptr && !is_allocation_stale;
  const bool ignores_other_allocations = awaits_later_jobs && options.launch_arguments.empty() &&
                                         !is_started_in_allocation(session_directory, allocation);
  const std::string session_job = load_session_job(session_directory);
  bool has_seen_job = false;
  std::string slurm_start_time;
  std::string slurm_alias;
  const auto get_slurm_job = [&] {
    if (!slurm_alias.empty()) return find_slurm_job(options, slurm_alias);
    if (!has_seen_job && allocation.empty() && (options.job.empty() || options.job == session_job))
      return find_slurm_job(options, session_job);
    return find_slurm_job(options, is_allocation_stale && has_seen_job ? "" : allocation);
  };
  const Duration interval = get_sample_interval(options.hang_timeout);
  std::optional<HangMonitor> monitor;
  std::string last_summary;
  std::optional<ElasticLauncher> launcher;
  Status launcher_status;
  std::set<std::string> ignored_jobs;
  const auto is_ignored = [&](const std::string& job) {
    const std::string id = ignores_other_allocations ? read_slurm_job(session, job) : "";
    if (!id.empty() && id != allocation && ignored_jobs.insert(job).second)
      print_diagnostic(fmt::format("ignoring the job {}, which is outside Slurm job {}", job, allocation));
    return id != allocation && ignored_jobs.contains(job);
  };
  const auto find_job = [&]() -> Result<std::string> {
    if (options.group) return options.job;
    auto job =
        requested_job.empty() ? select_largest_job(session, is_ignored) : select_job(session, requested_job);
    if (!job && job.error().code == EINVAL && has_seen_job && requested_job == get_slurm_job()) {
      // The Slurm job has started a further step.
      auto largest = select_largest_job(
          session, [&](const std::string& name) { return read_slurm_job(session, name) != requested_job; });
      if (largest) job = std::move(largest);
    }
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
    for (const DirectoryEntry& entry : listing->entries) {
      if (job_argument.empty() && !requested_job.empty() && listing->missing_nodes.empty() &&
          is_related_group(session, entry.name, requested_job))
        return entry.name;
    }
    const bool may_continue = !listing->missing_nodes.empty() || (launcher && launcher->may_be_alive());
    if (may_continue) return make_error(EHOSTUNREACH, "the job has no visible rank");
    if (launcher_status) return job;
    return make_error(EIO, "the job has ended or is restarting, and its launcher could not be read: {}",
                      launcher_status.error().message);
  };
  std::optional<TimePoint> silence_start_time;
  const auto check_job = [&](bool has_answer) -> Status {
    if (has_answer) {
      silence_start_time.reset();
      return {};
    }
    auto file =
        session.open_file(fmt::format("nodes/@all:timeout={}:format=json/system/version", options.timeout));
    const auto nodes = file.and_then(tools::read_report);
    if (!silence_start_time || (nodes && !nodes->get_members("ok").empty()))
      silence_start_time = Clock::now();
    return check_slurm_job(options, get_slurm_job(), *silence_start_time);
  };
  const auto log_summary = [&](const std::string& prefix, const std::string& summary) {
    if (std::exchange(last_summary, summary) != summary) print_diagnostic(prefix + ": " + summary);
  };
  while (true) {
    RankNames rank_names = options.make_rank_names();
    const auto job = find_job();
    if (job && monitor && Clock::now() < monitor->get_next_window_time()) {
      std::this_thread::sleep_until(std::min(Clock::now() + interval, monitor->get_next_window_time()));
      continue;
    }
    auto diagnosis = job.and_then([&](const std::string& name) {
      options.job = name;
      if (!std::exchange(has_seen_job, true)) {
        for (const std::string& id : {session_job, name}) {
          if (is_slurm_alias(session, id)) slurm_alias = id;
        }
        const std::string rank_slurm_job = options.group ? "" : read_slurm_job(session, name);
        const bool is_inferred = get_slurm_job().empty();
        if (is_inferred) slurm_alias = rank_slurm_job;
        slurm_start_time = query_start_time(get_slurm_job());
        if (slurm_start_time.empty() && !slurm_alias.empty() && (is_inferred || slurm_alias == name)) {
          // The number can be another launcher's, or that of an ended allocation. The ranks' own job may have
          // been requeued since they were seen.
          const auto state = query_job_state(slurm_alias);
          const Status status = check_job_state(slurm_alias, state);
          if (!status && (status.error().code == ESHUTDOWN || slurm_alias != rank_slurm_job))
            slurm_alias.clear();
        }
      }
      if (requested_job.empty() && !awaits_later_jobs) requested_job = name;
      if (!monitor || monitor->get_job() != name) monitor.emplace(session, options, options.hang_timeout);
      return monitor->observe_window(rank_names, check_job);
    });
    if (!diagnosis && diagnosis.error().code == EHOSTUNREACH) {
      if (const Status status = check_job(false); !status) diagnosis = forward_error(status);
    }
    if (!diagnosis) {
      const int code = diagnosis.error().code;
      if (code == ESHUTDOWN) return ExitStatus::kComplete;
      // Ranks are ambiguous while they run a subcommand.
      if (code != ENOENT && code != EHOSTUNREACH && code != ENOTUNIQ) return forward_error(diagnosis);
      if (code == ENOTUNIQ) log_summary("undetermined", diagnosis.error().message);
      // The membership of a group is fixed, so no restart can follow the exit of its members.
      if (code == ENOENT && options.group) {
        if (session.read_file(options.group->path + "/members"))
          return confirm_job_end(options, get_slurm_job(), slurm_start_time);
        return make_error(ENOENT, "{} was removed during the watch", options.group->path);
      }
      if (code == ENOENT && !job && has_seen_job && !awaits_later_jobs) {
        if (monitor && monitor->has_unreachable_rank() &&
            check_slurm_job(options, get_slurm_job(), Clock::now()))
          return make_error(EIO, "the job {} is no longer watched, because a node of its ranks was removed",
                            options.job);
        return confirm_job_end(options, get_slurm_job(), slurm_start_time);
      }
      // Node servers that ssh has started outlive their Slurm job.
      if (code == ENOENT && !has_seen_job && !session_job.empty() && get_slurm_job() == session_job) {
        const Status status = check_slurm_job(options, session_job, Clock::now());
        if (!status && status.error().code == ESHUTDOWN) return ExitStatus::kComplete;
      }
      std::this_thread::sleep_for(interval);
      continue;
    }
    if (diagnosis->verdict == diagnosis::Verdict::kHung) {
      const bool may_await_step =
          diagnosis->may_await_other_job && !options.group && options.job != job_argument;
      const std::string step = may_await_step ? find_active_step(session, options) : "";
      if (step.empty()) return report_hang(session, session_directory, options, std::move(*diagnosis));
      log_summary("undetermined", fmt::format("No rank of {} made progress, but they may be waiting for {}.",
                                              options.job, step));
    }
    if (diagnosis->verdict == diagnosis::Verdict::kUndetermined)
      log_summary(format_verdict(*diagnosis), diagnosis->summary);
  }
}

Result<ExitStatus> run_watch(const CommandContext& context, const WatchOptions& options) {
  if (const Status status = check_output_file(options.output_path); !status)
    return make_error(status.error().code, "--output: {}", status.error().message);
  if (options.hang_timeout < std::chrono::seconds(1))
    return make_error(EINVAL, "--after must be at least 1s, got {}", format_duration(options.hang_timeout));
  return run_in_session(context, list_launch_arguments(context, options),
                        [&](client::Session& session, const std::string& session_directory) {
                          // The exit status matters also if the reader of an output has exited.
                          std::signal(SIGPIPE, SIG_IGN);
                          return watch_job(session, session_directory, options);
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
