#include "tgfs/stacks/crash_monitor.h"

#include <atomic>
#include <set>
#include <thread>

#include "tgfs/command/command.h"
#include "tgfs/stacks/crash_breakpoints.h"
#include "tgfs/stacks/crash_report.h"
#include "tgfs/stacks/job_events.h"
#include "tgfs/stacks/sampling.h"

namespace tgfs::stacks {

struct CrashMonitor::SharedState {
  struct RunningJob {
    RunResult result;
    bool is_idle = false;  // See JobEvents::Listener.
  };

  const std::string session_directory;
  const CrashOptions options;
  CrashBreakpoints breakpoints;  // With `options.holds_crashes`. Its selections are those of `jobs`.

  std::mutex mutex;  // Guards the members below.
  std::condition_variable changed;
  std::map<std::string, RunningJob> jobs;
  int busy_thread_count = 0;  // Those that set breakpoints or report.
  bool is_closed = false;
  bool has_news = false;
  WatchOutcome outcome;
  bool is_reporting = false;
  std::optional<Report> report;
};

namespace {

using namespace std::chrono_literals;

// For the exits on a node that has just returned.
constexpr Duration kMaxExitDelay = 3s;
constexpr Duration kConnectRetryInterval = 1s;
// The errors of `break` that last.
constexpr std::array<std::string_view, 7> kRefusals{"EACCES", "EPERM",  "ENOMEM", "EOPNOTSUPP",
                                                    "ENOSPC", "EMFILE", "EINVAL"};

std::atomic<bool> has_started_thread = false;

class JobListener : public JobEvents::Listener {
 public:
  // The arguments outlive it.
  JobListener(CrashMonitor::SharedState& state, client::Session& session, const Options& options)
      : state_(state), session_(session), options_(options) {}

  bool update_result(const RunResult& result, bool is_idle) override {
    const std::lock_guard lock(state_.mutex);
    const auto previous = std::exchange(state_.jobs.at(options_.job), {result, is_idle});
    state_.has_news |= is_idle && !previous.is_idle && result.has_opened_events;
    state_.changed.notify_all();
    return !state_.is_closed;
  }

  void prepare_ranks(uint64_t pending_count, bool has_job_started) override {
    if (!state_.options.holds_crashes) return;
    run_unless_closed([&] {
      set_breakpoints(has_job_started);
      const TimePoint time = Clock::now();
      auto file = open_stacks(session_, options_);
      auto sample = file ? sample_job(session_, options_, *file) : forward_error(file);
      // A sample of a job that is ending may lack the rank that has failed.
      if (sample && (!last_sample_ || sample->sampled_ranks.size() >= pending_count))
        last_sample_ = {std::move(*sample), time};
    });
  }

  void report_failure(const RankEvent& failure) override {
    if (!state_.options.holds_crashes) return print_message(format_failure(failure));
    run_unless_closed([&] {
      if (const std::lock_guard lock(state_.mutex); std::exchange(state_.is_reporting, true)) return;
      Report report = build_crash_report(session_, options_, failure, std::move(last_sample_));
      const std::lock_guard lock(state_.mutex);
      state_.report = std::move(report);
      state_.has_news = true;
    });
  }

  void print_message(const std::string& message) override {
    run_unless_closed([&] { print_diagnostic(fmt::format("{}: {}", options_.job, message)); });
  }

 private:
  void set_breakpoints(bool has_job_started) {
    const auto report =
        state_.breakpoints.set_breakpoints(session_, options_.format_selection(options_.ranks));
    for (const tools::Problem& problem : report ? report->problems : std::vector<tools::Problem>()) {
      // MPI_Init installs the handlers of signals.
      const bool is_refusal = std::ranges::count(kRefusals, problem.error_name) > 0 ||
                              (problem.error_name == "EINPROGRESS" && has_job_started);
      if (is_refusal && refusals_.insert(problem.message).second) {
        print_message(fmt::format("ranks {}: {}. A crash that is not held is reported with the last sample.",
                                  problem.members, problem.message));
      }
    }
  }

  // The monitor's destructor waits for `action`.
  void run_unless_closed(const std::function<void()>& action) {
    std::unique_lock lock(state_.mutex);
    if (state_.is_closed) return;
    ++state_.busy_thread_count;
    lock.unlock();
    action();
    lock.lock();
    --state_.busy_thread_count;
    state_.changed.notify_all();
  }

  CrashMonitor::SharedState& state_;
  client::Session& session_;
  const Options& options_;
  std::optional<TimedSample> last_sample_;
  std::set<std::string> refusals_;
};

RunResult follow_job(CrashMonitor::SharedState& state, const Options& options) {
  auto session = client::Session::connect(state.session_directory);
  for (; !session && is_transient_failure(session.error().code);
       session = client::Session::connect(state.session_directory))
    std::this_thread::sleep_for(kConnectRetryInterval);
  if (!session) return {.was_unreachable = true};
  JobListener listener(state, *session, options);
  return JobEvents(*session, options, listener).run();
}

void monitor_job(const std::shared_ptr<CrashMonitor::SharedState>& state, const Options& options) {
  const RunResult result = follow_job(*state, options);
  const std::lock_guard lock(state->mutex);
  state->jobs.erase(options.job);
  state->breakpoints.remove_selection(options.format_selection(options.ranks));
  state->outcome.add_run(options.job, result);
  state->has_news |= result.has_opened_events;
  state->changed.notify_all();
}

}  // namespace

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
  if (!state_->jobs.try_emplace(options.job).second) return;
  if (state_->options.holds_crashes)
    state_->breakpoints.add_selection(options.format_selection(options.ranks));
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

std::optional<WatchOutcome> CrashMonitor::get_outcome() {
  std::unique_lock lock(state_->mutex);
  state_->changed.wait_for(lock, kMaxExitDelay, [this] { return state_->jobs.empty(); });
  WatchOutcome outcome = state_->outcome;
  for (const auto& [job, running] : state_->jobs) {
    if (!running.is_idle) return std::nullopt;
    outcome.add_run(job, running.result);
  }
  return outcome;
}

}  // namespace tgfs::stacks
