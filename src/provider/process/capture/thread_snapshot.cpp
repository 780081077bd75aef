#include "provider/process/capture/thread_snapshot.h"

#include <sys/syscall.h>

#include <algorithm>

#include "provider/arch/system_calls.h"
#include "provider/process/capture/stop_hazards.h"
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
constexpr Duration kMaxYoungChildDelay = 150ms;
// A call that was seen within this time may still be in progress.
constexpr Duration kCallMemoryTime = 2s;
// How often a running thread's signal mask is read before the timer first sends it a signal.
constexpr uint64_t kMinMaskObservationCount = 16;

}  // namespace

StepTask<Status> SnapshotTaker::take_snapshot() {
  start_time_ = Clock::now();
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
      for (TimePoint check_time = Clock::now() + kSampleDelay; !copy_sample();) {
        const TimePoint now = Clock::now();
        if (now >= attempt_deadline || (now >= check_time && !is_in_context(process_, thread_id_, {}))) break;
        if (now >= check_time) check_time = now + (now - attempt_time);
        co_yield now + std::clamp<Duration>((now - attempt_time) / 16, kSamplePollInterval, 5ms);
      }
      is_complete = record->was_sampled = !timer_ || copy_sample();
      timer_.reset();
    } else if (stop_) {
      // The caller's other tasks join the same tracer.
      if (!options.outlasts_short_sleeps) co_yield kImmediately;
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
      if (expects_child_exit_) {
        co_return make_error(ETIMEDOUT,
                             "children of the process keep exiting, and one's SIGCHLD during a stop of the "
                             "thread would end a system call: stop the process first");
      }
      if (may_be_in_transfer_) {
        co_return make_error(
            ETIMEDOUT, "the thread may be in a transfer, which an interrupt would shorten, and {}",
            record->timer.is_refused()
                ? "perf events are refused: set kernel.perf_event_paranoid to 2, or stop the process first"
                : "it blocks the timer's signals: stop the process first");
      }
      co_return make_error(
          ETIMEDOUT,
          "the thread stayed in the kernel or had no CPU until the deadline, and a stop could "
          "have shortened its system call");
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

bool SnapshotTaker::can_get_all_registers() const {
  const std::optional<BlockedContext>& context = snapshot.blocked_context;
  return !user_registers && context &&
         (thread.state == 'T' || (thread.state == 'S' && context->system_call &&
                                  arch::is_exactly_resumable(*context->system_call, context->registers)));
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
  const bool is_first_attempt = std::exchange(snapshot, {thread_id_}).thread_id == 0;
  user_registers.reset();
  thread.state = 'R';
  // Arming the timer is harmless in any state, so a thread that was running needs no check first.
  if (record->was_sampled && request_sample()) return false;
  if (is_first_attempt && record->timer.is_refused() && !record->child_exits.was_recently_active() &&
      record->interrupts.has_only_computed(process_, thread_id_) &&
      !record->transfers.has_transferred_without_sleep(process_, thread_id_) &&
      !record->transfers.is_waiting())
    return start_stop(0);
  const auto status = read_thread_status(process_, thread_id_);
  if (!status) return forward_error(status);
  if (status->has_exited()) return make_error(ESRCH, "the main thread exited (zombie)");
  const bool has_slept = thread.sleep_count != 0 && thread.sleep_count != status->sleep_count;
  thread = *status;
  const bool wakes_often = has_slept && attempt_time - start_time_ >= kSingleSleepTimeout;
  const Duration polling_time = wakes_often ? kSleepPollingTime : Duration();
  std::optional<BlockedContext>& context = snapshot.blocked_context;
  if (thread.state != 'R' || wakes_often) context = read_blocked_context(process_, thread_id_, polling_time);
  if (thread.state == 'R' && context && options.outlasts_short_sleeps) thread.state = 'S';
  if (thread.state == 'R' && !context && request_sample()) return false;
  if (thread.tracer_id != 0 && !is_debugger(thread.tracer_id)) return false;
  if (thread.tracer_id != 0) return make_error(EPERM, "the thread has a tracer");
  if (context) {
    if (context->system_call == SYS_rt_sigtimedwait) record->uses_signal_wait = true;
    record->transfers.record_blocked_call(*context);
    if (Status checked = check_not_waiting_for_mount(process_, context); !checked)
      return forward_error(checked);
    // A caller without a stack needs the thread to stay paused, and this sleep may be too short.
    options.needs_all_registers |= stack_ == nullptr && has_slept;
    const std::optional<bool> should_stop = should_stop_sleeping_thread(has_slept);
    if (should_stop != true) return should_stop.has_value() && copy_sleeping_thread(polling_time);
  } else if (thread.state != 'R') {
    return process_.read_thread_file(thread_id_, "syscall").map([](auto&& /*text*/) { return false; });
  }
  // Two node servers that stopped each other's tracing threads would deadlock.
  if ((thread.has_tgfs_name || process_.get_pid() == getpid()) && process_.is_tgfs_daemon()) {
    if (context) return copy_sleeping_thread(polling_time);
    return make_error(EBUSY, "the process is a tgfs daemon, which is never stopped");
  }
  return thread.state == 'T' ? start_stop(0) : request_stop(has_slept);
}

std::optional<bool> SnapshotTaker::should_stop_sleeping_thread(bool has_slept) {
  if (!options.needs_all_registers || !can_get_all_registers()) return false;
  if (thread.state == 'T' || options.forbids_stop) return true;
  if (!can_interrupt_sleep(process_, thread_id_, thread, *snapshot.blocked_context)) return false;
  const TimePoint interrupt_time =
      std::max(update_interrupt_time(thread_id_, thread), find_child_safe_time());
  const TimePoint now = Clock::now();
  if (interrupt_time <= now) return true;
  if (has_slept || interrupt_time > std::min(start_time_ + 2 * TransferHistory::kObservationTime,
                                             now + (options.deadline - now) / 2))
    return false;
  retry_time_ = now + 1ms;
  return std::nullopt;
}

TimePoint SnapshotTaker::update_interrupt_time(pid_t thread_id, const ThreadStatus& status) {
  return (thread_id == thread_id_ ? record : target_.get_thread_record(thread_id))
      ->transfers.update_interrupt_time(process_, thread_id, status,
                                        record->timer.is_refused() ? &target_.socket_monitor : nullptr);
}

TimePoint SnapshotTaker::find_child_safe_time() {
  constexpr uint64_t kSignal = get_signal_bit(SIGCHLD);
  // Linux sends no SIGCHLD after SIG_IGN, and queues a handled or blocked one without a tracer too.
  if (((thread.ignored_signals | thread.caught_signals | thread.blocked_signals) & kSignal) != 0) return {};
  const auto makes_transfers = [&](pid_t thread_id, const ThreadStatus& status) {
    return update_interrupt_time(thread_id, status) > Clock::now();
  };
  // A thread that runs one command after another always has a young child. The read must not fail for that,
  // unless a write is at stake: any other call only gets EINTR.
  const auto awaits_young_children = [&] {
    if (has_blocked_write(process_)) record->blocked_write_time = Clock::now();
    return Clock::now() <
           std::max(start_time_ + kMaxYoungChildDelay, record->blocked_write_time.load() + kCallMemoryTime);
  };
  const TimePoint quiet_time = record->child_exits.update_quiet_time(
      process_, [&] { return makes_transfers(thread_id_, thread); }, awaits_young_children);
  if (quiet_time <= Clock::now()) return {};
  const auto is_affected = [&](pid_t thread_id) {
    const auto status = read_thread_status(process_, thread_id);
    if (!status || (status->blocked_signals & kSignal) != 0) return false;
    if (would_end_call(process_, thread_id, *status, kSignal)) record->endable_call_time = Clock::now();
    const bool is_unobserved =
        thread_id != thread_id_ && status->state == 'R' && Clock::now() < start_time_ + kMaxYoungChildDelay;
    return Clock::now() < record->endable_call_time.load() + kCallMemoryTime || is_unobserved ||
           makes_transfers(thread_id, *status);
  };
  const auto thread_ids = process_.list_threads().value_or(std::vector<pid_t>());
  return std::ranges::any_of(thread_ids, is_affected) ? quiet_time : TimePoint();
}

bool SnapshotTaker::has_observed_signal_mask() {
  if (record->mask_observation_count >= kMinMaskObservationCount) return true;
  // The mask of a thread that waits for a CPU stays the same.
  if (mask_timer_ && !mask_timer_->find_sample()) return false;
  mask_timer_.reset();
  if (++record->mask_observation_count >= kMinMaskObservationCount)
    return false;  // Reads the mask once more.
  mask_timer_ = record->timer.take_timer(process_, thread_id_).value_or(nullptr);
  if (mask_timer_ && !(mask_timer_->can_sample() && mask_timer_->arm(0))) mask_timer_.reset();
  return false;
}

// Returns false if the thread needs a stop.
bool SnapshotTaker::request_sample() {
  if (options.needs_stop || options.needs_all_registers || options.keeps_registers ||
      (hook_ != nullptr && *hook_))
    return false;
  timer_ = record->timer.take_timer(process_, thread_id_).value_or(nullptr);
  if (timer_ && !(timer_->can_sample() && timer_->arm(0))) timer_.reset();
  return timer_ != nullptr;
}

bool SnapshotTaker::copy_sample() {
  auto sample = timer_->find_sample();
  if (!sample) return false;
  snapshot.registers = sample->registers;
  record->sampled_cpu = sample->cpu;
  stack_->copy_sample(std::move(*sample));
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

Result<bool> SnapshotTaker::request_stop(bool has_slept) {
  // Only glibc blocks signal 32, such as during pthread_create, and it accepts no signal meanwhile.
  if ((thread.blocked_signals & get_signal_bit(32)) == 0)
    record->ever_blocked_signals |= thread.blocked_signals;
  thread.blocked_signals |= record->ever_blocked_signals;
  const int signal_number = record->uses_signal_wait ? 0 : choose_ignored_signal(thread);
  // A sleep proves a run too, and the timer rarely fires in a thread that runs only briefly.
  if (has_slept && options.outlasts_short_sleeps) mask_timer_.reset();
  if (signal_number != 0 && !snapshot.blocked_context && !options.forbids_stop &&
      !record->timer.is_refused() && !has_observed_signal_mask()) {
    retry_time_ = Clock::now() + kSamplePollInterval;
    return false;
  }
  mask_timer_.reset();
  expects_child_exit_ =
      !snapshot.blocked_context && !options.forbids_stop && find_child_safe_time() > Clock::now();
  if (expects_child_exit_) {
    retry_time_ = Clock::now() + 1ms;
    return false;
  }
  auto timer = signal_number != 0 ? record->timer.take_timer(process_, thread_id_) : nullptr;
  if (!timer) return forward_error(timer);
  timer_ = std::move(*timer);
  if (timer_ || snapshot.blocked_context || options.forbids_stop) return start_stop(signal_number);
  may_be_in_transfer_ = update_interrupt_time(thread_id_, thread) > Clock::now();
  if (record->interrupts.allows_interrupt(process_, thread_id_, thread, std::exchange(was_running_, true)) &&
      !may_be_in_transfer_)
    return start_stop(signal_number);
  // Unless the thread sleeps, only a scheduler tick changes the decision.
  if (!has_slept) retry_time_ = Clock::now() + 1ms;
  return false;
}

Result<bool> SnapshotTaker::start_stop(int signal_number) {
  auto timer = std::move(timer_);
  if (options.forbids_stop) return make_error(ECANCELED, "the thread needs a stop");
  stop_.emplace(StopRequest{process_.shared_from_this(), thread_id_, std::move(timer), signal_number,
                            snapshot.blocked_context, options.keeps_registers,
                            std::clamp(2 * (attempt_time - creation_time_), kFirstPause, kMaxPause),
                            options.outlasts_short_sleeps});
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
  user_registers = result.registers;
  if (result.was_in_user_mode) snapshot.blocked_context.reset();
  snapshot = {thread_id_, arch::convert_registers(result.registers), result.registers.thread_pointer,
              snapshot.blocked_context};
  if (const auto& words = result.vector_registers)
    snapshot.vector_registers.assign(words->begin(), words->end());
  if (!result.was_in_user_mode && !snapshot.blocked_context) record->interrupts.record_stop();
  record->transfers.record_stop(snapshot.blocked_context.has_value());
  copy_thread_memory();
  return is_still_paused();
}

void SnapshotTaker::copy_thread_memory() {
  if (stack_ != nullptr)
    stack_->copy_stack(snapshot.registers[unwind::kStackPointer].value_or(0), record->stack_end);
  if (hook_ != nullptr && *hook_) (*hook_)(snapshot);
}

}  // namespace tgfs::process
