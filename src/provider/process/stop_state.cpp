#include "provider/process/stop_state.h"

#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <mutex>
#include <unordered_map>
#include <utility>

#include "provider/process/capture/tracer.h"
#include "provider/process/helper_process.h"
#include "provider/process/polling.h"

namespace tgfs::process {
namespace {

using namespace std::chrono_literals;

// How long a thread that a read has woken may wait for a CPU.
constexpr Duration kWakeupTimeout = 1s;
// Such a thread is back in its stop or sleep after about 10 us of CPU time.
constexpr Duration kMaxWakeupCpuTime = 4ms;
// Added for each further wake-up, since another session may read without a pause.
constexpr Duration kCpuTimePerWakeup = 50us;
// A virtual machine charges a thread for the time in which its CPU was descheduled, but in one update.
// Wake-ups cause updates too, so the largest one does not count.
constexpr int kMaxWakeupUpdateCount = 3;
// During a detach, the kernel reports the thread's parent as its tracer for a few instructions.
constexpr int kMinDebuggerObservationCount = 3;
constexpr Duration kRecordLifetime = 10min;
constexpr auto kSignalCalls = std::to_array<uint64_t>({SYS_kill, SYS_tkill, SYS_tgkill});

struct ThreadRecord {
  size_t tracer_count = 0;  // Of register_tracer. The record is kept while it has one.
  // Of seize_thread. They differ during a call.
  uint64_t started_call_count = 0;
  uint64_t finished_call_count = 0;
  // The `started_call_count` of the last successful call, and of the last one that led to a stop.
  uint64_t seizure_number = 0;
  uint64_t stop_number = 0;
  uint64_t interrupted_sleep_count = 0;
  pid_t tracer_id = 0;
  // `T` or `S` if the thread returns to that state after a read has woken it, else `R`.
  char resting_state = 'R';
  char seized_state = 'R';                      // What the tracer of `seizure_number` expects.
  char traced_state = 'R';                      // The resting state at the stop with `stop_number`.
  TimePoint update_time;                        // Of `resting_state`.
  TimePoint running_time;                       // The thread was outside a group stop after this time.
  std::optional<uint64_t> running_sleep_count;  // While it has this `sleep_count`, it is known to run.
};

class ThreadRecords {
 public:
  ThreadRecord get_record(pid_t thread_id) {
    const std::lock_guard lock(mutex_);
    const auto position = records_.find(thread_id);
    return position == records_.end() ? ThreadRecord() : position->second;
  }

  template <typename Update>
  void update_record(pid_t thread_id, const Update& update) {
    const TimePoint now = Clock::now();
    const std::lock_guard lock(mutex_);
    if (now >= cleanup_time_ + kRecordLifetime) {
      std::erase_if(records_, [this](const auto& entry) {
        const ThreadRecord& record = entry.second;
        return record.update_time < cleanup_time_ && record.tracer_count == 0;
      });
      cleanup_time_ = now;
    }
    update(records_[thread_id]);
  }

  // For a registered tracer, which must not change the table's structure.
  template <typename Update>
  void update_existing_record(pid_t thread_id, const Update& update) {
    const std::lock_guard lock(mutex_);
    update(records_.at(thread_id));
  }

  void unlock_after_tracer_exit() { mutex_.unlock(); }

 private:
  HelperMutex mutex_;
  std::unordered_map<pid_t, ThreadRecord> records_;
  TimePoint cleanup_time_;
};

// There is one table for the process, since a thread has at most one tracer.
ThreadRecords& get_records() {
  static auto* const records = new ThreadRecords();  // Blocked threads may outlive static destructors.
  return *records;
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
    const uint64_t finished_call_count = get_records().get_record(thread_id_).finished_call_count;
    status_ = read_thread_status(process_, thread_id_);
    if (!status_) return true;
    const char state = status_->state;
    record_ = get_records().get_record(thread_id_);
    may_be_stopped_ = false;
    if (state != 'R' && state != 't') return accept_state();
    // A whole seizure lies within this call, so a thread that is read without a pause has a state too.
    if (record_.stop_number > initial_call_count_) return replace_state(record_.traced_state);
    if (record_.started_call_count != finished_call_count) {
      may_be_stopped_ = record_.resting_state == 'T';
      return false;
    }
    if (status_->tracer_id != 0 && status_->tracer_id == record_.tracer_id) {
      // PTRACE_SEIZE returns only when a stopped thread is in the state `t`. It stays there after a SIGCONT.
      const bool is_known = state == 'R' ? record_.resting_state == record_.seized_state
                                         : record_.stop_number == record_.seizure_number;
      return is_known && record_.resting_state != 'T' && replace_state(record_.resting_state);
    }
    if (state == 'R') return is_running();
    may_be_stopped_ = !is_debugger(status_->tracer_id);
    return !may_be_stopped_ && observation_time_ >= record_.update_time + kWakeupTimeout &&
           ++debugger_observation_count_ >= kMinDebuggerObservationCount;
  }

  bool is_running() {
    const uint64_t sleep_count = status_->sleep_count;
    // A tracer can wake a thread that was preempted between its stop and the sleep that the kernel counts.
    if (record_.running_sleep_count == sleep_count && status_->tracer_id == 0) return true;
    // Another session that wakes a thread is first its tracer, and leaves a mark before it detaches. Through
    // another mount of /proc, only the stop signal is visible: from Linux 5.17 on, until the parent has
    // waited for the stop.
    may_be_stopped_ = record_.resting_state == 'T' ||
                      (status_->tracer_id != 0 && !is_debugger(status_->tracer_id)) ||
                      process_.has_wakeup_mark(thread_id_) ||
                      process_.read_stat().value_or(ProcessStat()).has_stop_signal();
    const bool may_be_sleeping =
        record_.resting_state == 'S' && observation_time_ < record_.update_time + kWakeupTimeout;
    if (!may_be_stopped_ && !may_be_sleeping) {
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
    if (wakeup_count == 0)
      get_records().update_record(thread_id_,
                                  [&](auto& record) { record.running_sleep_count = sleep_count; });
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
    if (!is_stopped && (record_.resting_state == 'R' || !is_outside_stop)) return true;
    get_records().update_record(thread_id_, [&](ThreadRecord& record) {
      if (record.update_time > observation_time_) return;
      record.resting_state = is_stopped ? 'T' : 'R';
      record.update_time = observation_time_;
      if (!is_stopped) record.running_time = start_time_;
    });
    return true;
  }

  const Process& process_;
  const pid_t thread_id_;
  const TimePoint start_time_ = Clock::now();
  const uint64_t initial_call_count_ = get_records().get_record(thread_id_).started_call_count;
  std::optional<Duration> initial_cpu_time_;
  Duration last_cpu_time_{};
  Duration max_cpu_time_update_{};
  uint64_t initial_sleep_count_ = 0;
  int cpu_time_update_count_ = 0;
  int debugger_observation_count_ = 0;
  // Of the last observation.
  TimePoint observation_time_;
  Result<ThreadStatus> status_;
  ThreadRecord record_;
  bool may_be_stopped_ = false;
};

}  // namespace

bool is_stop_signal(int number) {
  return number == SIGSTOP || number == SIGTSTP || number == SIGTTIN || number == SIGTTOU;
}

bool has_stopped_itself(const Process& process) {
  if (read_thread_status(process, process.get_pid()).value_or(ThreadStatus()).state != 'T') return false;
  const bool may_have_been_blocked = process.read_stat().value_or(ProcessStat()).exit_code != SIGSTOP;
  return std::ranges::any_of(process.list_threads().value_or(std::vector<pid_t>()), [&](pid_t thread_id) {
    const auto [call, registers] = read_blocked_context(process, thread_id).value_or(BlockedContext());
    const uint64_t argument = registers[arch::kArgumentRegisters[call == SYS_tgkill ? 2 : 1]].value_or(0);
    return (call == SYS_rt_sigprocmask && may_have_been_blocked) ||
           (std::ranges::count(kSignalCalls, call) > 0 && is_stop_signal(static_cast<int>(argument)));
  });
}

bool has_stopped_thread(const Process& process) {
  for (const pid_t thread_id : process.list_threads().value_or(std::vector<pid_t>())) {
    // The start of a group stop ends every interruptible sleep.
    const auto status = read_thread_status(process, thread_id);
    if (status && (status->state == 'T' || status->state == 'S')) return status->state == 'T';
  }
  return false;
}

bool has_pending_signal(const Process& process, int number, bool default_value) {
  const std::string text = process.read_thread_file(process.get_pid(), ThreadFile::kStatus).value_or("");
  if (text.empty()) return default_value;
  return (parse_leading_number(find_field(text, "ShdPnd").value_or(""), 16) & get_signal_bit(number)) != 0;
}

bool is_debugger(pid_t tracer_id) {
  // A tracer that has just exited has no name.
  const auto name = read_file(fmt::format("/proc/{}/comm", tracer_id));
  return name && trim_text(*name) != kTracerThreadName;
}

void register_tracer(pid_t thread_id) {
  get_records().update_record(thread_id, [](ThreadRecord& record) { ++record.tracer_count; });
}

void unregister_tracer(pid_t thread_id) {
  get_records().unlock_after_tracer_exit();
  get_records().update_existing_record(thread_id, [](ThreadRecord& record) {
    if (--record.tracer_count == 0) record.finished_call_count = record.started_call_count;
  });
}

int seize_thread(pid_t thread_id, bool is_sleeping) {
  const pid_t tracer_id = gettid();  // Successive tracers share their thread-local variables.
  uint64_t call_number = 0;
  get_records().update_existing_record(
      thread_id, [&](ThreadRecord& record) { call_number = ++record.started_call_count; });
  const int error_code = ptrace(PTRACE_SEIZE, thread_id, nullptr, nullptr) == 0 ? 0 : errno;
  get_records().update_existing_record(thread_id, [&](ThreadRecord& record) {
    ++record.finished_call_count;
    if (error_code != 0) return;
    record.seizure_number = call_number;
    record.tracer_id = tracer_id;
    record.seized_state = is_sleeping ? 'S' : 'R';
    // A tracer may give up on a stopped thread before it has seen the stop. A thread in the state R
    // may be returning to the sleep that the previous read interrupted.
    if (record.resting_state == 'R') record.resting_state = record.seized_state;
    record.update_time = Clock::now();
  });
  return error_code;
}

void record_trace_stop(const Process& process, pid_t thread_id, bool is_group_stop) {
  bool was_woken = false;
  bool is_woken = false;
  get_records().update_existing_record(thread_id, [&](ThreadRecord& record) {
    if (!is_group_stop) record.running_time = record.update_time;
    was_woken = record.traced_state != 'R';
    record.traced_state = record.resting_state = is_group_stop ? 'T' : record.seized_state;
    is_woken = record.traced_state != 'R';
    if (record.traced_state == 'S') ++record.interrupted_sleep_count;
    record.stop_number = record.seizure_number;
    record.update_time = Clock::now();
  });
  if (was_woken || is_woken) process.lock_wakeup_mark(thread_id, is_woken);
}

uint64_t count_interrupted_sleeps(pid_t thread_id) {
  return get_records().get_record(thread_id).interrupted_sleep_count;
}

Result<ThreadStatus> read_untraced_status(const Process& process, pid_t thread_id) {
  return StateObserver(process, thread_id).read_status();
}

Result<StopState> read_stop_state(const Process& process) {
  const auto thread_ids = process.list_threads();
  if (!thread_ids) return forward_error(thread_ids);
  std::string states;
  int64_t zombie_count = 0;  // Of the exited threads that the kernel keeps.
  for (const pid_t thread_id : *thread_ids) {
    const auto status = read_untraced_status(process, thread_id);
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
  return states.find('T') != std::string::npos || has_pending_signal(process, SIGSTOP) ||
                 has_stopped_thread(process)
             ? StopState::kStopping
             : StopState::kRunning;
}

bool was_resumed_since(const Process& process, TimePoint time) {
  return get_records().get_record(process.get_pid()).running_time > time;
}

}  // namespace tgfs::process
