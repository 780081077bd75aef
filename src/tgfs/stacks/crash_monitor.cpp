#include "tgfs/stacks/crash_monitor.h"

#include <atomic>
#include <set>
#include <thread>

#include "tgfs/command/command.h"
#include "tgfs/stacks/crash_breakpoints.h"
#include "tgfs/stacks/crash_report.h"
#include "tgfs/stacks/job_observer.h"
#include "tgfs/stacks/sampling.h"

namespace tgfs::stacks {

struct CrashMonitor::SharedState {
  const std::string session_directory;
  const CrashOptions options;
  CrashBreakpoints breakpoints;  // With `options.holds_crashes`. Its selections are those of `jobs`.

  std::mutex mutex;  // Guards the members below.
  std::condition_variable changed;
  std::map<std::string, Options> jobs;
  int busy_thread_count = 0;  // Those that are not waiting for events.
  bool is_closed = false;
  bool has_news = false;
  bool has_last_job_failed = false;
  bool is_reporting = false;
  std::optional<Report> report;
};

namespace {

using namespace std::chrono_literals;

// Of the search for new ranks and libraries, and of the sample that is kept for a rank that cannot be held.
constexpr Duration kRefreshInterval = 10s;
// Ranks start, and load their libraries, within about this time of the first.
constexpr Duration kStartDuration = 10s;
constexpr Duration kMaxStartWait = 3s;
constexpr Duration kStartPollInterval = 100ms;
constexpr Duration kMaxExitDelay = 3s;
// For the ends that a launcher's reaction may have overtaken.
constexpr Duration kFailureDelay = 300ms;
// The errors of `break` that last.
constexpr std::array<std::string_view, 7> kRefusals{"EACCES", "EPERM",  "ENOMEM", "EOPNOTSUPP",
                                                    "ENOSPC", "EMFILE", "EINVAL"};

std::atomic<bool> has_started_thread = false;

uint64_t count_members(const std::string& set) {
  uint64_t count = 0;
  for (const NameRun& run : tools::parse_runs(set)) count += run.count;
  return count;
}

// One run of one job.
class JobEvents {
 public:
  JobEvents(CrashMonitor::SharedState& state, client::Session session, Options options)
      : state_(state), session_(std::move(session)), options_(std::move(options)) {}

  // Returns once all ranks have exited, or the job cannot be read. Returns whether it has failed, or nothing
  // if it has neither failed nor succeeded.
  std::optional<bool> run() {
    // No event is read meanwhile, but none is lost.
    while (!refresh_ranks(/*drains_events=*/false) && !is_closed_ &&
           (Clock::now() < start_time_ + kMaxStartWait || (!events_ && is_session_busy_)))
      wait_for(kStartPollInterval);
    for (TimePoint refresh_time = Clock::now(); events_ && read_events(*events_);) {
      if (has_reported_ || Clock::now() < refresh_time) continue;
      refresh_ranks(/*drains_events=*/true);
      refresh_time = Clock::now() + (Clock::now() < start_time_ + kStartDuration ? 1s : kRefreshInterval);
    }
    if (has_reported_) return true;
    if (is_closed_ || exit_count_ == 0) return std::nullopt;
    if (!unseen_ranks_.empty()) {
      print_diagnostic(fmt::format("{}: {} had exited before the watch found the job, with an unknown status",
                                   options_.job, format_ranks(unseen_ranks_)));
    }
    if (const auto termination = tracker_.get_termination()) {
      print_diagnostic(fmt::format("{}: {}", options_.job, format_failure(*termination, "")));
    } else if (const auto& sets = tracker_.get_members_without_status(); !sets.empty()) {
      print_diagnostic(
          fmt::format("{}: the exit status of some ranks is unknown: {}. Linux withholds it if a rank is not "
                      "dumpable, and before 6.15 if its launcher takes it first",
                      options_.job, fmt::join(sets, ",")));
    } else {
      return false;
    }
    return std::nullopt;
  }

  bool has_seen_exit() const { return exit_count_ > 0; }

 private:
  // Returns whether no rank is missing.
  bool refresh_ranks(bool drains_events) {
    auto list = open_rank_list(session_, options_);
    const auto ranks = list.and_then(tools::read_report);
    is_session_busy_ =
        !ranks && is_transient_failure(ranks.error().code) && ranks.error().code != EHOSTUNREACH;
    if (!ranks) return ranks.error().code == ENOENT;
    const uint64_t live_count = count_members(ranks->get_members("ok"));
    if (live_count == 0) return true;
    if (!events_ || live_count + exit_count_ + unreachable_count_ > member_count_ || is_stale_ ||
        has_replaced_wrapper()) {
      auto events = session_.open_file(options_.format_selection(options_.ranks) + ":format=json/events");
      if (events && events_ && drains_events) read_events(*events_);
      is_session_busy_ = !events && is_transient_failure(events.error().code);
      if (events) {
        if (!events_ || (exit_count_ == 0 && !unseen_ranks_.empty()))
          unseen_ranks_ = ranks->document.value("missing_members", "");
        events_ = std::move(*events);
        ranks_ = std::move(*list);
        unreachable_count_ = 0;
        member_count_ = live_count;
        exit_count_ = 0;
        is_stale_ = false;
      }
    }
    if (state_.options.holds_crashes && !has_reported_ && !is_closed_) prepare_crash();
    return ranks->problems.empty() && !is_session_busy_;
  }

  // A wrapper stands for its rank until it starts its program.
  bool has_replaced_wrapper() {
    const auto report =
        ranks_ && unreachable_count_ == 0 ? tools::read_report(*ranks_) : make_error(ENOENT, "");
    return report && std::ranges::count(report->problems, "ESTALE", &tools::Problem::error_name) > 0;
  }

  // Whether `events_` has an exit that was not read.
  bool has_unread_exit() {
    const auto report = ranks_ ? tools::read_report(*ranks_) : make_error(ENOENT, "");
    return report &&
           count_members(report->get_members("ok")) + exit_count_ + unreachable_count_ < member_count_;
  }

  void wait_for(Duration duration) {
    set_busy(false);
    std::this_thread::sleep_for(duration);
    set_busy(true);
  }

  void prepare_crash() {
    const auto report =
        state_.breakpoints.set_breakpoints(session_, options_.format_selection(options_.ranks));
    for (const tools::Problem& problem : report ? report->problems : std::vector<tools::Problem>()) {
      // MPI_Init installs the handlers of signals.
      const bool is_refusal =
          std::ranges::count(kRefusals, problem.error_name) > 0 ||
          (problem.error_name == "EINPROGRESS" && Clock::now() > start_time_ + kMaxStartWait);
      if (is_refusal && refusals_.insert(problem.message).second) {
        print_diagnostic(
            fmt::format("{}: ranks {}: {}. A crash that is not held is reported with the last sample.",
                        options_.job, problem.members, problem.message));
      }
    }
    const TimePoint time = Clock::now();
    auto file = open_stacks(session_, options_);
    auto sample = file ? sample_job(session_, options_, *file) : forward_error(file);
    // A sample of a job that is ending may lack the rank that has failed.
    if (sample && (!last_sample_ || sample->sampled_ranks.size() >= member_count_ - exit_count_))
      last_sample_ = {std::move(*sample), time};
  }

  // Returns whether more events may follow.
  bool read_events(client::File& file) {
    bool may_continue = add_events(file);
    if (has_reported_ || !tracker_.get_failure()) return may_continue;
    if (may_continue && !tracker_.has_certain_failure()) {
      wait_for(kFailureDelay);
      if (!is_closed_ && has_unread_exit()) may_continue = add_events(file);
    }
    const std::optional<RankEvent> failure = is_closed_ ? std::nullopt : tracker_.get_failure();
    if (failure && !std::exchange(has_reported_, true)) report_failure(*failure, file);
    return may_continue;
  }

  // The same, for one read.
  bool add_events(client::File& file) {
    if (is_closed_) return false;
    set_busy(false);
    const auto result = tools::read_report(file);
    set_busy(true);
    if (is_closed_ || (!result && !is_transient_failure(result.error().code))) return false;
    if (!result) {
      wait_for(kStartPollInterval);
      return true;
    }
    ++result_count_;
    member_count_ = result->get_member_count();
    is_stale_ = std::ranges::count(result->problems, "ESTALE", &tools::Problem::error_name) > 0;
    for (const nlohmann::json& item : result->document.at("result")) {
      const RankEvent event{item.at("kind"),         item.at("detail"),     item.at("members"),
                            item.at("first_member"), item.at("first_time"), result_count_};
      tracker_.add_event(event);
      if (event.is_exit()) exit_count_ += count_members(event.members);
    }
    // A node that returns still has its members' exits. Those of other failed members cannot be seen.
    unreachable_count_ = 0;
    for (const tools::Problem& problem : result->problems) {
      if (problem.error_name == "ETIMEDOUT" || problem.error_name == "EHOSTUNREACH")
        unreachable_count_ += count_members(problem.members);
    }
    return exit_count_ < count_members(result->get_members("ok")) || exit_count_ == 0 ||
           (unreachable_count_ > 0 && !has_reported_);
  }

  void report_failure(const RankEvent& failure, client::File& events) {
    const std::string host =
        failure.first_member.empty() ? "" : events.find_nodes(failure.first_member).value_or("");
    if (!state_.options.holds_crashes)
      return print_diagnostic(fmt::format("{}: {}", options_.job, format_failure(failure, host)));
    if (const std::lock_guard lock(state_.mutex); std::exchange(state_.is_reporting, true)) return;
    Report report = build_crash_report(session_, options_, failure, host, std::move(last_sample_));
    const std::lock_guard lock(state_.mutex);
    state_.report = std::move(report);
    state_.has_news = true;
    state_.changed.notify_all();
  }

  void set_busy(bool is_busy) {
    const std::lock_guard lock(state_.mutex);
    state_.busy_thread_count += is_busy ? 1 : -1;
    is_closed_ = state_.is_closed;
    state_.changed.notify_all();
  }

  CrashMonitor::SharedState& state_;
  client::Session session_;
  const Options options_;
  const TimePoint start_time_ = Clock::now();
  std::optional<client::File> events_;
  std::optional<client::File> ranks_;  // The same processes.
  uint64_t member_count_ = 0;
  uint64_t exit_count_ = 0;
  uint64_t unreachable_count_ = 0;
  uint64_t result_count_ = 0;
  std::string unseen_ranks_;  // Those that were missing at the open of `events_`, before any exit.
  bool is_session_busy_ = false;
  bool is_stale_ = false;  // A node server has restarted since the open of `events_`.
  FailureTracker tracker_;
  std::optional<TimedSample> last_sample_;
  std::set<std::string> refusals_;
  bool has_reported_ = false;
  bool is_closed_ = false;
};

void monitor_job(const std::shared_ptr<CrashMonitor::SharedState>& state, const Options& options) {
  auto session = client::Session::connect(state->session_directory);
  std::optional<JobEvents> events;
  const std::optional<bool> has_failed =
      session ? events.emplace(*state, std::move(*session), options).run() : std::nullopt;
  const bool has_ended = events && events->has_seen_exit();
  events.reset();
  const std::lock_guard lock(state->mutex);
  --state->busy_thread_count;
  state->jobs.erase(options.job);
  state->breakpoints.remove_selection(options.format_selection(options.ranks));
  state->has_last_job_failed = has_failed.value_or(state->has_last_job_failed);
  state->has_news |= has_ended;
  state->changed.notify_all();
}

}  // namespace

bool is_transient_failure(int code) {
  return std::ranges::count(std::array{ETIMEDOUT, EHOSTUNREACH, ENOMEM, EBUSY, EAGAIN}, code) > 0;
}

bool has_started_crash_threads() { return has_started_thread; }

CrashMonitor::CrashMonitor(std::string session_directory, CrashOptions options)
    : state_(new SharedState{std::move(session_directory), options}) {}

CrashMonitor::~CrashMonitor() {
  std::unique_lock lock(state_->mutex);
  state_->is_closed = true;
  state_->changed.wait(lock, [this] { return state_->busy_thread_count == 0; });
  const Duration hold_duration = state_->report ? state_->options.hold_duration : Duration();
  lock.unlock();
  state_->breakpoints.end_breakpoints(session_, hold_duration, state_->options.awaits_hold_end);
}

Status CrashMonitor::start_cleanup_process(client::Session& session) {
  session.share_with_children();  // The group of `--pids` ends with its connection.
  return state_->breakpoints.start_cleanup_process(state_->session_directory);
}

void CrashMonitor::add_job(client::Session& session, const Options& options) {
  session_ = &session;
  const std::lock_guard lock(state_->mutex);
  if (!state_->jobs.try_emplace(options.job, options).second) return;
  if (state_->options.holds_crashes)
    state_->breakpoints.add_selection(options.format_selection(options.ranks));
  ++state_->busy_thread_count;
  has_started_thread = true;
  std::thread(monitor_job, state_, options).detach();
}

bool CrashMonitor::wait_until(TimePoint time) {
  std::unique_lock lock(state_->mutex);
  return state_->changed.wait_until(lock, time, [this] { return std::exchange(state_->has_news, false); });
}

std::optional<Report> CrashMonitor::take_report() {
  std::unique_lock lock(state_->mutex);
  state_->changed.wait(lock, [this] { return !state_->is_reporting || state_->report; });
  return state_->report;
}

bool CrashMonitor::has_last_job_failed() {
  std::unique_lock lock(state_->mutex);
  state_->changed.wait_for(lock, kMaxExitDelay, [this] { return state_->jobs.empty(); });
  return state_->has_last_job_failed;
}

}  // namespace tgfs::stacks
