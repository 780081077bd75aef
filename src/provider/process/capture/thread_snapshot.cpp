#include "provider/process/capture/thread_snapshot.h"

#include <sys/syscall.h>

#include <algorithm>

#include "provider/process/capture/sleeping_call.h"
#include "provider/process/capture/trace_refusal.h"
#include "provider/process/stop_state.h"

namespace tgfs::process {
namespace {

using namespace std::chrono_literals;

// How long to wait for another sampling tool to detach, for an execve, or for a tgfs daemon to sleep.
constexpr Duration kRefusalTimeout = 100ms;
// EPERM may come from a concurrent read whose tracer has already detached, so only a series counts.
constexpr size_t kMaxRefusalCount = 100;
// After this time, a thread that wakes too often for a snapshot within one sleep needs only to be in the same
// call with the same stack before and after.
constexpr Duration kSingleSleepTimeout = 2ms;
// How long to poll for the next sleep of such a thread.
constexpr Duration kSleepPollingTime = 100us;
constexpr Duration kSnapshotTimeout = 30s;
constexpr Duration kMaxRetryDelay = 200us;
// A timer that has not fired by then may belong to an earlier thread with this ID.
constexpr Duration kMinAttemptTimeout = 100ms;
// A stop ends by itself, in case its inspection blocks. Each attempt that was too slow gets a longer pause.
constexpr Duration kFirstPause = 20ms;
constexpr Duration kMaxPause = 500ms;
// A thread that gets the caller's CPU gives its sample within this time, unless the caller preempts it.
constexpr Duration kSampleDelay = 150us;
constexpr Duration kSamplePollInterval = 60us;
// A thread whose timer has not fired in this much CPU time is interrupted.
constexpr Duration kMaxKernelCpuTime = 50ms;
constexpr Duration kMaxAwaitedSleep = 5ms;
// A thread in a blocking transfer sleeps more often.
constexpr Duration kMinCpuTimeWithoutSleep = 20ms;
// How often a running thread's signal mask is read before the timer first sends it a signal.
constexpr uint64_t kMinMaskObservationCount = 16;

// Returns all threads if this one is known to get signals that it ignores. A signal for a process is
// addressed to its main thread, and SIGCHLD to the thread that has forked.
std::vector<pid_t> list_bystanders(const Process& process, pid_t thread_id, const ThreadStatus& status) {
  // Shells and `nohup` make each background job ignore the first six. The kernel sends the others to one
  // thread.
  constexpr uint64_t kUnsentSignals =
      get_signal_bit(SIGHUP) | get_signal_bit(SIGINT) | get_signal_bit(SIGQUIT) | get_signal_bit(SIGTSTP) |
      get_signal_bit(SIGTTIN) | get_signal_bit(SIGTTOU) | get_signal_bit(SIGPIPE) | get_signal_bit(SIGXFSZ);
  if (status.state == 'T') return {};
  // Linux sends no SIGCHLD after SIG_IGN, and queues a handled or blocked one without a tracer too.
  const uint64_t changed_signals = status.ignored_signals | status.caught_signals | status.blocked_signals;
  const bool gets_signals =
      (thread_id == process.get_pid() && (status.ignored_signals & ~kUnsentSignals) != 0) ||
      ((changed_signals & get_signal_bit(SIGCHLD)) == 0 &&
       (process.read_stat().value_or(ProcessStat()).child_page_fault_count != 0 ||
        process.read_thread_file(thread_id, "children") != ""));
  return gets_signals ? process.list_threads().value_or(std::vector<pid_t>()) : std::vector<pid_t>();
}

}  // namespace

StepTask<Status> SnapshotTaker::take_snapshot() {
  start_time_ = Clock::now();
  first_cpu_time_.reset();
  options.deadline = std::min(options.deadline, start_time_ + kSnapshotTimeout);
  for (size_t refusal_count = 0;;) {
    while (const NextStep time = advance_release()) co_yield *time;
    attempt_time = Clock::now();
    const TimePoint attempt_deadline =
        std::min(options.deadline, attempt_time + std::max(kMinAttemptTimeout, attempt_time - start_time_));
    Result<bool> is_complete = start_attempt();
    if (timer_) {
      co_yield Clock::now() + kSampleDelay;
      // The thread may be waiting for the caller's CPU, so the caller sleeps once before the first check.
      bool has_sample = false;
      for (TimePoint check_time = Clock::now() + kSampleDelay; !(has_sample = copy_sample());) {
        const TimePoint now = Clock::now();
        const bool may_fire =
            now < check_time || (is_in_context(process_, thread_id_, {}) && !timer_->has_thread_exited());
        if (now >= attempt_deadline || !may_fire) break;
        if (now >= check_time) check_time = now + (now - attempt_time);
        co_yield now + std::clamp<Duration>((now - attempt_time) / 16, kSamplePollInterval, 5ms);
      }
      is_complete = record->was_sampled = has_sample || copy_sample();
      if (*is_complete) record->timer.keep_timer(std::move(timer_), process_);
      timer_.reset();
    } else if (stop_) {
      // The caller's other tasks join the same tracer.
      if (!options.awaits_wakeup || has_restartable_call_ ||
          (options.interrupts_sleep && !snapshot.blocked_context))
        co_yield kImmediately;
      options.awaits_wakeup = false;
      while (stop_->poll_state() == ThreadStop::State::kWaiting && Clock::now() < attempt_deadline)
        co_yield stop_->get_next_poll_time();
      is_complete = copy_stopped_thread();
    }
    if (is_complete == true) co_return {};

    const TimePoint now = Clock::now();
    const int code = is_complete ? 0 : is_complete.error().code;
    const bool is_refusal_final = now >= std::min(start_time_ + kRefusalTimeout, options.deadline);
    if (code == ESRCH || code == EACCES || code == EDEADLK || code == ECANCELED ||
        (code != 0 && (code != EPERM || ++refusal_count >= kMaxRefusalCount) && is_refusal_final))
      co_return tl::unexpected(explain_trace_error(process_, thread_id_, is_complete.error()));
    if (now >= options.deadline) {
      stop_.reset();
      co_return make_error(ETIMEDOUT, "the thread stayed in the kernel or had no CPU until the deadline");
    }
    retry_time_ = std::max(
        retry_time_, now + (is_refusal_final ? 1ms : std::min((now - start_time_) / 8, kMaxRetryDelay)));
    while (Clock::now() < retry_time_) co_yield retry_time_;
  }
}

NextStep SnapshotTaker::advance_release() {
  if (!stop_) return std::nullopt;
  stop_->release();
  const TimePoint now = Clock::now();
  const ThreadStop::State state = stop_->poll_state();
  if (state != ThreadStop::State::kEnded && (state != ThreadStop::State::kWaiting || now < options.deadline))
    return stop_->get_next_poll_time();
  // A stopped thread has the state R until it has reentered its group stop, or for good after a SIGCONT.
  if (thread.state == 'T' && now < std::min(attempt_time + kMinAttemptTimeout, options.deadline) &&
      read_thread_status(process_, thread_id_).value_or(ThreadStatus()).state == 'R')
    return now + kMaxRetryDelay;
  stop_.reset();
  return std::nullopt;
}

bool SnapshotTaker::is_still_paused() {
  if (user_registers) return stop_ && stop_->poll_state() == ThreadStop::State::kStopped;
  // Reading the context waits until the thread is off its CPU, so any run since has changed the counts.
  if (is_sample() || !is_in_context(process_, thread_id_, snapshot.blocked_context)) return false;
  const auto status = read_thread_status(process_, thread_id_);
  return status && status->sleep_count == thread.sleep_count &&
         status->preemption_count == thread.preemption_count;
}

// May leave a sample pending in `timer_`, or a stop in `stop_`.
Result<bool> SnapshotTaker::start_attempt() {
  snapshot = {thread_id_};
  user_registers.reset();
  thread.state = 'R';
  has_restartable_call_ = false;
  // The timer rarely fires in a thread that runs only briefly.
  const bool uses_timer =
      !((options.awaits_wakeup || options.avoids_timer) && arch::kCanAlwaysCompleteCalls) &&
      !stays_in_kernel();
  // Arming the timer is harmless in any state, so a thread that was running needs no check first.
  if (uses_timer && record->was_sampled && request_sample()) return false;
  const auto status = read_thread_status(process_, thread_id_);
  if (!status) return forward_error(status);
  if (status->has_exited()) return make_error(ESRCH, "the main thread exited (zombie)");
  const bool has_slept = thread.sleep_count != 0 && thread.sleep_count != status->sleep_count;
  thread = *status;
  const bool wakes_often = has_slept && attempt_time - start_time_ >= kSingleSleepTimeout;
  const Duration polling_time = wakes_often ? kSleepPollingTime : Duration();
  std::optional<BlockedContext>& context = snapshot.blocked_context;
  if (thread.state != 'R' || wakes_often) context = read_blocked_context(process_, thread_id_, polling_time);
  if (thread.state == 'R' && !context && uses_timer && request_sample()) return false;
  if (thread.tracer_id != 0 && is_debugger(thread.tracer_id))
    return make_error(EPERM, "the thread has a tracer");
  // Another read's tracer holds the thread for a moment, or until it has completed a call.
  const bool is_traced = thread.tracer_id != 0;
  if (is_traced && (!context || thread.state == 't')) return false;
  if (context) {
    if (context->system_call == SYS_rt_sigtimedwait) record->uses_signal_wait = true;
    if (Status checked = check_not_waiting_for_mount(process_, context); !checked)
      return forward_error(checked);
    const bool is_traceable = thread.state == 'T' ? options.traces_stopped_thread || options.keeps_registers
                                                  : plan_stop_of_sleeper(*context);
    // Only the stop gives all registers, and the other tracer may be about to detach.
    if (is_traced && has_restartable_call_ && options.keeps_registers &&
        attempt_time - start_time_ < kRefusalTimeout)
      return false;
    if (is_traced || !is_traceable) return copy_sleeping_thread(polling_time);
  } else if (thread.state != 'R') {
    return process_.read_thread_file(thread_id_, "syscall").map([](auto&& /*text*/) { return false; });
  }
  // Two node servers that stopped each other's tracing threads would deadlock.
  if ((thread.has_tgfs_name || process_.get_pid() == getpid()) && process_.is_tgfs_daemon()) {
    if (context) return copy_sleeping_thread(polling_time);
    return make_error(EBUSY, "the process is a tgfs daemon, which is never stopped");
  }
  return thread.state == 'T' || options.forbids_stop
             ? start_stop(0)
             : request_stop(has_slept, uses_timer && !has_restartable_call_);
}

bool SnapshotTaker::plan_stop_of_sleeper(const BlockedContext& context) {
  if (!options.awaits_wakeup && !options.interrupts_sleep) return false;
  const SleepingCall::Kind kind = examine_sleeping_call(process_, thread_id_, context).kind;
  has_restartable_call_ = options.interrupts_sleep && kind == SleepingCall::Kind::kRestartable;
  return has_restartable_call_ || (options.awaits_wakeup && kind != SleepingCall::Kind::kTransfer);
}

bool SnapshotTaker::stays_in_kernel() {
  if (!arch::kCanAlwaysCompleteCalls || attempt_time - start_time_ < kMaxKernelCpuTime) return false;
  const Duration cpu_time = read_thread_cpu_time(process_, thread_id_);
  if (!first_cpu_time_) first_cpu_time_ = cpu_time;
  return cpu_time - *first_cpu_time_ >= kMaxKernelCpuTime;
}

bool SnapshotTaker::may_interrupt() {
  if (arch::kCanAlwaysCompleteCalls || snapshot.blocked_context) return true;
  const Duration cpu_time = read_thread_cpu_time(process_, thread_id_);
  if (record->sleep_count.exchange(thread.sleep_count) != thread.sleep_count)
    record->awake_cpu_time = cpu_time;
  const bool is_computing = cpu_time - record->awake_cpu_time.load() >= kMinCpuTimeWithoutSleep;
  if (is_computing) ++record->sleep_count;  // The kernel counts the stop.
  return is_computing;
}

bool SnapshotTaker::has_observed_signal_mask() {
  if (record->mask_observation_count >= kMinMaskObservationCount) return true;
  // The mask of a thread that waits for a CPU stays the same.
  if (mask_timer_) {
    const uint64_t progress = mask_timer_->get_progress();
    if (std::exchange(mask_progress_, progress) == progress && !mask_timer_->is_exhausted()) return false;
  }
  const bool is_last = ++record->mask_observation_count >= kMinMaskObservationCount;
  if (is_last || (mask_timer_ && mask_timer_->is_exhausted())) mask_timer_.reset();
  if (is_last || mask_timer_) return false;  // Reads the mask once more.
  mask_progress_ = 0;
  mask_timer_ = record->timer.take_timer(process_, thread_id_, TimerUse::kProgress).value_or(nullptr);
  if (mask_timer_ && !(mask_timer_->can_sample() && mask_timer_->arm(0))) mask_timer_.reset();
  return false;
}

// Returns false if the thread needs a stop.
bool SnapshotTaker::request_sample() {
  const bool needs_more_than_sample = options.keeps_registers || (hook_ != nullptr && *hook_);
  if (options.needs_stop || (needs_more_than_sample && options.sample_copy == nullptr)) return false;
  timer_ = record->timer.take_timer(process_, thread_id_, TimerUse::kSample).value_or(nullptr);
  if (timer_ && !(timer_->can_sample() && timer_->arm(0))) timer_.reset();
  return timer_ != nullptr;
}

bool SnapshotTaker::copy_sample() {
  auto sample = timer_->find_sample();
  if (!sample) return false;
  snapshot.registers = sample->registers;
  record->sampled_cpu = sample->cpu;
  if (options.sample_copy != nullptr) options.sample_copy->copy_sample(*sample);
  if (stack_ != nullptr) stack_->copy_sample(std::move(*sample));
  return true;
}

// A `polling_time` is given for a thread that wakes too often.
bool SnapshotTaker::copy_sleeping_thread(Duration polling_time) {
  const auto is_in_same_call = [&] {
    return read_blocked_context(process_, thread_id_, polling_time) == snapshot.blocked_context;
  };
  snapshot.registers = snapshot.blocked_context->registers;
  copy_thread_memory();
  if (thread.state != 'R' && is_still_paused()) return true;
  return polling_time > Duration() && is_in_same_call() && (stack_ == nullptr || stack_->is_unchanged()) &&
         is_in_same_call();
}

Result<bool> SnapshotTaker::request_stop(bool has_slept, bool uses_timer) {
  // Only glibc blocks signal 32, such as during pthread_create, and it accepts no signal meanwhile.
  if ((thread.blocked_signals & get_signal_bit(32)) == 0)
    record->ever_blocked_signals |= thread.blocked_signals;
  ThreadStatus cautious_status = thread;
  cautious_status.blocked_signals |= record->ever_blocked_signals;
  const int signal_number = choose_ignored_signal(cautious_status);
  if (!uses_timer || signal_number == 0 || record->uses_signal_wait || record->timer.is_refused())
    return may_interrupt() ? start_stop(0) : false;
  // A sleep proves a run too, and the timer rarely fires in a thread that runs only briefly.
  if (has_slept || snapshot.blocked_context) mask_timer_.reset();
  if (!has_observed_signal_mask() && !record->timer.is_refused()) {
    retry_time_ = Clock::now() + kSamplePollInterval;
    return false;
  }
  auto timer = record->timer.take_timer(process_, thread_id_, TimerUse::kSignal);
  if (!timer) return forward_error(timer);
  timer_ = std::move(*timer);
  return timer_ ? start_stop(signal_number) : false;
}

Result<bool> SnapshotTaker::start_stop(int signal_number) {
  if (options.forbids_stop) return make_error(ECANCELED, "the thread needs a stop");
  mask_timer_.reset();
  auto timer = std::move(timer_);
  auto bystander_ids =
      options.has_concurrent_stops ? std::vector<pid_t>() : list_bystanders(process_, thread_id_, thread);
  has_bystanders_ = !bystander_ids.empty();
  // Until it has left its last stop, the thread would take a signal that has woken a bystander.
  if (const uint64_t run_count = has_bystanders_ ? record->stopped_run_count.load() : 0;
      run_count != 0 && run_count == read_scheduler_counters(process_, thread_id_).run_count) {
    retry_time_ = Clock::now() + kMaxRetryDelay;
    return false;
  }
  const Duration max_pause = std::clamp(2 * (attempt_time - creation_time_), kFirstPause, kMaxPause);
  stop_.emplace(StopRequest{
      .process = process_.shared_from_this(),
      .thread_id = thread_id_,
      .timer = std::move(timer),
      .signal_number = signal_number,
      .bystander_ids = std::move(bystander_ids),
      .needs_vector_registers = options.keeps_registers,
      .max_pause = max_pause,
      // The exit of a child that was just forked could coincide with that of a tracer that gives up.
      .max_sleep =
          options.awaits_wakeup || options.avoids_timer || has_bystanders_ ? kMaxAwaitedSleep : Duration(),
      .interrupts_sleep = options.interrupts_sleep});
  return false;
}

Result<bool> SnapshotTaker::copy_stopped_thread() {
  const ThreadStop::State state = stop_->poll_state();
  if (state == ThreadStop::State::kWaiting) return false;
  StopResult& result = stop_->get_result();
  if (result.error_code == EINTR)
    return make_error(EBUSY, "the thread cannot be stopped: another one is blocked in execve");
  if (result.error_code != 0 && result.error_code != ESRCH)
    return make_error(result.error_code, "PTRACE_SEIZE: {}", get_error_name(result.error_code));
  if (state != ThreadStop::State::kStopped) return false;
  if (result.fired_timer) record->timer.keep_timer(std::move(result.fired_timer), process_);
  user_registers = result.registers;
  if (!result.is_group_stop) snapshot.blocked_context.reset();
  snapshot = {thread_id_, arch::convert_registers(result.registers), result.registers.thread_pointer,
              snapshot.blocked_context};
  if (const auto& words = result.vector_registers)
    snapshot.vector_registers.assign(words->begin(), words->end());
  if (options.keeps_registers) {
    snapshot.stopped_registers =
        std::make_shared<StoppedRegisters>(StoppedRegisters{result.registers, result.floating_point_state});
  }
  const uint64_t run_count = has_bystanders_ ? read_scheduler_counters(process_, thread_id_).run_count : 0;
  copy_thread_memory();
  if (!is_still_paused()) return false;
  record->stopped_run_count = run_count;
  return true;
}

void SnapshotTaker::copy_thread_memory() {
  if (stack_ != nullptr)
    stack_->copy_stack(snapshot.registers[unwind::kStackPointer].value_or(0), record->stack_end);
  if (hook_ != nullptr && *hook_) (*hook_)(snapshot);
}

}  // namespace tgfs::process
