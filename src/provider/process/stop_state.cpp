#include "provider/process/stop_state.h"

#include <sys/ptrace.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <mutex>
#include <unordered_map>
#include <utility>

#include "provider/process/polling.h"

namespace tgfs::process {
namespace {

using namespace std::chrono_literals;

// How long a thread that a read has woken may wait for a CPU.
constexpr Duration kWakeupTimeout = 1s;
// Such a thread is back in its stop after about 10 us of CPU time.
constexpr Duration kMaxWakeupCpuTime = 4ms;
// Added for each further wake-up, since another session may read without a pause.
constexpr Duration kCpuTimePerWakeup = 50us;
// A virtual machine charges a thread for the time in which its CPU was descheduled, but in one update.
// Wake-ups cause updates too, so the largest one does not count.
constexpr int kMaxWakeupUpdateCount = 3;
// During a detach, the kernel reports the thread's parent as its tracer for a few instructions.
constexpr int kMinDebuggerObservationCount = 3;
constexpr Duration kRecordLifetime = 10min;

// Whether the thread returns to a group stop after a read has woken it.
struct RestingState {
  TimePoint get_time() const { return TimePoint(Duration(ticks)); }

  int64_t ticks : 63 = 0;  // Of the observation.
  uint64_t is_stopped : 1 = 0;
};

RestingState make_resting_state(bool is_stopped, TimePoint time) {
  return {time.time_since_epoch().count(), is_stopped};
}

}  // namespace

// A tracer writes `stop_number` and `finished_call_count` after the members that they validate.
struct TraceRecord {
  // Of PTRACE_SEIZE. They differ during a call.
  std::atomic<uint64_t> started_call_count = 0;
  std::atomic<uint64_t> finished_call_count = 0;
  // The `started_call_count` of the last call that led to a stop, and of the last successful one.
  std::atomic<uint64_t> stop_number = 0;
  std::atomic<uint64_t> seizure_number = 0;
  std::atomic<pid_t> tracer_id = 0;
  std::atomic<bool> was_group_stop = false;  // The stop with `stop_number`.
  std::atomic<RestingState> resting_state;
  // While it has this `sleep_count`, it is known to run.
  std::atomic<uint64_t> running_sleep_count = UINT64_MAX;
};

namespace {

// There is one table for the process, since a thread has at most one tracer.
std::shared_ptr<TraceRecord> get_record(pid_t thread_id) {
  struct Table {
    std::mutex mutex;
    std::unordered_map<pid_t, std::shared_ptr<TraceRecord>> records;
    TimePoint cleanup_time;
  };
  static auto* const table = new Table();  // Blocked threads may outlive static destructors.
  const TimePoint now = Clock::now();
  const std::lock_guard lock(table->mutex);
  if (now >= table->cleanup_time + kRecordLifetime) {
    std::erase_if(table->records, [](const auto& entry) {
      return entry.second.use_count() == 1 &&
             entry.second->resting_state.load().get_time() < table->cleanup_time;
    });
    table->cleanup_time = now;
  }
  std::shared_ptr<TraceRecord>& record = table->records[thread_id];
  if (!record) record = std::make_shared<TraceRecord>();
  return record;
}

// Observes a thread until its state is certain.
class StateObserver {
 public:
  StateObserver(const Process& process, pid_t thread_id) : process_(process), thread_id_(thread_id) {}

  Result<ThreadStatus> read_status() && {
    if (!wait_until(kWakeupTimeout, [this] { return observe_state(); }) && may_be_stopped_) {
      return make_error(
          EBUSY, "reads of thread {} hide whether it is stopped, and it got too little CPU time within {}",
          thread_id_, format_duration(kWakeupTimeout));
    }
    return std::move(status_);
  }

 private:
  // Returns whether `status_` is certain.
  bool observe_state() {
    observation_time_ = Clock::now();
    const uint64_t finished_call_count = record_->finished_call_count;
    status_ = read_thread_status(process_, thread_id_);
    if (!status_) return true;
    const char state = status_->state;
    const uint64_t started_call_count = record_->started_call_count;
    const uint64_t stop_number = record_->stop_number;
    resting_state_ = record_->resting_state;
    may_be_stopped_ = false;
    if (state != 'R' && state != 't') return accept_state();
    // A whole seizure lies within this call, so a thread that is read without a pause has a state too.
    if (stop_number > initial_call_count_) return replace_state(record_->was_group_stop ? 'T' : 'R');
    if (started_call_count != finished_call_count) {
      may_be_stopped_ = resting_state_.is_stopped;
      return false;
    }
    if (status_->tracer_id != 0 && status_->tracer_id == record_->tracer_id) {
      // PTRACE_SEIZE returns only when a stopped thread is in the state `t`. It stays there after a SIGCONT.
      const bool is_known = state == 'R' || stop_number == record_->seizure_number;
      return is_known && !resting_state_.is_stopped && replace_state('R');
    }
    if (state == 'R') return is_running();
    may_be_stopped_ = !is_debugger(status_->tracer_id);
    return !may_be_stopped_ && observation_time_ >= resting_state_.get_time() + kWakeupTimeout &&
           ++debugger_observation_count_ >= kMinDebuggerObservationCount;
  }

  bool is_running() {
    const uint64_t sleep_count = status_->sleep_count;
    // A tracer can wake a thread that was preempted between its stop and the sleep that the kernel counts.
    if (record_->running_sleep_count == sleep_count && status_->tracer_id == 0) return true;
    // Another session that wakes a thread is first its tracer, and leaves a mark before it detaches. Through
    // another mount of /proc, only the stop signal is visible: from Linux 5.17 on, until the parent has
    // waited for the stop.
    may_be_stopped_ = resting_state_.is_stopped ||
                      (status_->tracer_id != 0 && !is_debugger(status_->tracer_id)) ||
                      process_.has_wakeup_mark(thread_id_) ||
                      process_.read_stat().value_or(ProcessStat()).has_stop_signal();
    if (!may_be_stopped_) {
      // These checks count only if the thread has run throughout them.
      const ThreadStatus later = read_thread_status(process_, thread_id_).value_or(ThreadStatus());
      return later.state == 'R' && later.sleep_count == sleep_count && later.tracer_id == status_->tracer_id;
    }
    const Duration cpu_time = read_thread_cpu_time(process_, thread_id_);
    if (!initial_cpu_time_) {
      initial_cpu_time_ = last_cpu_time_ = cpu_time;
      initial_sleep_count_ = sleep_count;
    }
    max_cpu_time_update_ = std::max(max_cpu_time_update_, cpu_time - last_cpu_time_);
    if (std::exchange(last_cpu_time_, cpu_time) != cpu_time) ++cpu_time_update_count_;
    const auto wakeup_count = static_cast<int64_t>(sleep_count - initial_sleep_count_);
    if (cpu_time_update_count_ <= kMaxWakeupUpdateCount ||
        cpu_time - *initial_cpu_time_ - max_cpu_time_update_ <=
            kMaxWakeupCpuTime + wakeup_count * kCpuTimePerWakeup) {
      return false;
    }
    if (wakeup_count == 0) record_->running_sleep_count = sleep_count;
    return accept_state();
  }

  bool replace_state(char state) {
    status_->state = state;
    status_->tracer_id = 0;
    return true;
  }

  bool accept_state() {
    const bool is_stopped = status_->state == 'T';
    // The cgroup freezer shows a stopped thread in the state D, and a debugger can run one.
    const bool is_outside_stop = status_->state != 'D' && status_->tracer_id == 0;
    if (!is_stopped && (!resting_state_.is_stopped || !is_outside_stop)) return true;
    if (resting_state_.get_time() <= observation_time_)
      record_->resting_state.compare_exchange_strong(resting_state_,
                                                     make_resting_state(is_stopped, observation_time_));
    return true;
  }

  const Process& process_;
  const pid_t thread_id_;
  const std::shared_ptr<TraceRecord> record_ = get_record(thread_id_);
  const uint64_t initial_call_count_ = record_->started_call_count;
  std::optional<Duration> initial_cpu_time_;
  Duration last_cpu_time_{};
  Duration max_cpu_time_update_{};
  uint64_t initial_sleep_count_ = 0;
  int cpu_time_update_count_ = 0;
  int debugger_observation_count_ = 0;
  // Of the last observation.
  TimePoint observation_time_;
  Result<ThreadStatus> status_;
  RestingState resting_state_;
  bool may_be_stopped_ = false;
};

// Whether a SIGSTOP is pending or a group stop has begun, if `status` of any thread shows that. A thread
// joins the stop only after its system call.
std::optional<bool> find_stop_beginning(const ThreadStatus& status) {
  if ((status.shared_pending_signals & get_signal_bit(SIGSTOP)) != 0 || status.state == 'T') return true;
  // The start of a group stop ends every interruptible sleep.
  return status.state == 'S' ? std::optional(false) : std::nullopt;
}

bool has_begun_to_stop(const Process& process) {
  for (const pid_t thread_id : process.list_threads().value_or(std::vector<pid_t>())) {
    if (const auto has_begun =
            find_stop_beginning(read_thread_status(process, thread_id).value_or(ThreadStatus())))
      return *has_begun;
  }
  return false;
}

}  // namespace

bool is_debugger(pid_t tracer_id) {
  // A tracer that has just exited has no name.
  const auto name = read_file(fmt::format("/proc/{}/comm", tracer_id));
  return name && trim_text(*name) != kTracerThreadName;
}

TraceReport::TraceReport(ProcessPointer process, pid_t thread_id)
    : process_(std::move(process)), thread_id_(thread_id), record_(get_record(thread_id)) {}

TraceReport::~TraceReport() {
  if (is_seizing_) ++record_->finished_call_count;
  if (may_have_mark_) process_->adopt_wakeup_mark(thread_id_);
}

int TraceReport::seize_thread() {
  const uint64_t call_number = ++record_->started_call_count;
  is_seizing_ = true;
  const int error_code = ptrace(PTRACE_SEIZE, thread_id_, nullptr, nullptr) == 0 ? 0 : errno;
  if (error_code == 0) {
    // A tracer may give up on a stopped thread before it has seen the stop.
    record_->resting_state = make_resting_state(record_->resting_state.load().is_stopped, Clock::now());
    record_->tracer_id = gettid();  // Successive tracers share their thread-local variables.
    record_->seizure_number = call_number;
  }
  is_seizing_ = false;
  ++record_->finished_call_count;
  return error_code;
}

void TraceReport::record_stop(bool is_group_stop) {
  record_->resting_state = make_resting_state(is_group_stop, Clock::now());
  may_have_mark_ = is_group_stop;
  if (record_->was_group_stop.exchange(is_group_stop) || is_group_stop)
    process_->lock_wakeup_mark(thread_id_, is_group_stop);
  record_->stop_number = record_->seizure_number.load();
}

Result<ThreadStatus> read_untraced_status(const Process& process, pid_t thread_id) {
  return StateObserver(process, thread_id).read_status();
}

Result<StopState> read_stop_state(const Process& process) {
  const auto main_status = read_untraced_status(process, process.get_pid());
  if (!main_status) return forward_error(main_status);
  // The main thread mostly decides alone, which saves the listing.
  const bool is_only_thread = main_status->thread_count == 1;
  if (is_only_thread && main_status->state == 'T') return StopState::kStopped;
  if (main_status->state == 'S' || (is_only_thread && main_status->state == 'R'))
    return find_stop_beginning(*main_status) == true ? StopState::kStopping : StopState::kRunning;
  const auto thread_ids = process.list_threads();
  if (!thread_ids) return forward_error(thread_ids);
  std::string states;
  int64_t zombie_count = 0;  // Of the exited threads that the kernel keeps.
  for (const pid_t thread_id : *thread_ids) {
    const auto status =
        thread_id == process.get_pid() ? main_status : read_untraced_status(process, thread_id);
    if (!status && status.error().code != ESRCH) return forward_error(status);
    if (status && !status->has_exited()) states += status->state;
    if (status && status->has_exited() && (thread_id == process.get_pid() || status->tracer_id != 0))
      ++zombie_count;
    if (states.ends_with('R') || states.ends_with('S')) break;
  }
  if (states.empty()) {
    const auto stat = process.read_stat();
    if (!stat) return forward_error(stat);
    if (std::cmp_less_equal(stat->thread_count, std::max<int64_t>(zombie_count, 1)))
      return make_exited_error();
    states += 'R';  // A thread has started since the listing.
  }
  if (states.find_first_not_of('T') == std::string::npos) return StopState::kStopped;
  if (states.find_first_not_of("Tt") == std::string::npos) return StopState::kDebugged;
  return states.find('T') != std::string::npos || has_begun_to_stop(process) ? StopState::kStopping
                                                                             : StopState::kRunning;
}

}  // namespace tgfs::process
