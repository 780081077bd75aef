#include "provider/process/capture/thread_snapshot.h"

#include <sys/syscall.h>

#include <algorithm>

#include "provider/arch/system_calls.h"
#include "provider/process/capture/trace_refusal.h"

namespace tgfs::process {
namespace {

using namespace std::chrono_literals;

// How long to wait for another sampling tool to detach, or for a tgfs daemon to sleep.
constexpr Duration kRefusalTimeout = 100ms;
// After this time, a thread that wakes too often for a snapshot within one sleep needs only to be in the same
// call with the same stack before and after.
constexpr Duration kSingleSleepTimeout = 2ms;
// How long to poll for the next sleep of such a thread.
constexpr Duration kSleepPollingTime = 100us;
constexpr Duration kSnapshotTimeout = 30s;
constexpr size_t kMaxRefusalCount = 100;
// A seizure also times out if its tracer gets no CPU, so only a series of timeouts indicates an execve.
constexpr size_t kMaxSeizureTimeoutCount = 5;
constexpr Duration kMaxRetryDelay = 200us;
// A timer that has not fired by then may belong to an earlier thread with this ID.
constexpr Duration kMinAttemptTimeout = 100ms;
constexpr Duration kInterruptRetryDelay = 1ms;
constexpr Duration kMinIdlePause = 20ms;
// A thread that has a CPU gives its sample within this time.
constexpr Duration kSampleDelay = 60us;
constexpr size_t kMaxKeptTimerCount = 512;  // Each holds a descriptor and 68 KiB.

bool can_stop_sleeping_thread(char state, const BlockedContext& context) {
  return state == 'T' || (state == 'S' && context.system_call &&
                          arch::is_exactly_resumable(*context.system_call, context.registers));
}

bool is_tgfs_tracer(pid_t thread_id) {
  // A tracer that has just exited has no name.
  const auto name = read_file(fmt::format("/proc/{}/comm", thread_id));
  return !name || trim_text(*name) == kTracerThreadName;
}

}  // namespace

SnapshotTask::SnapshotTask(CaptureTarget& target, pid_t thread_id, const SnapshotOptions& initial_options,
                           TimePoint deadline)
    : options(initial_options),
      process_(target.process),
      thread_id_(thread_id),
      record_(target.get_thread_record(thread_id)),
      deadline_(deadline) {}

bool SnapshotTask::can_get_all_registers() const {
  return !user_registers && snapshot.blocked_context &&
         can_stop_sleeping_thread(state, *snapshot.blocked_context);
}

bool SnapshotTask::is_still_paused() {
  if (user_registers) return stop_ && stop_->poll_state() == ThreadStop::State::kStopped;
  // Reading the context waits until the thread is off its CPU, so any run since has changed the counts.
  if (is_sample() || !read_blocked_context(*process_, thread_id_)) return false;
  const auto thread = read_thread_status(*process_, thread_id_);
  return thread && thread->sleep_count == sleeping_status_.sleep_count &&
         thread->preemption_count == sleeping_status_.preemption_count;
}

bool SnapshotTask::needs_stop() const {
  return options.needs_stop || options.needs_all_registers || options.needs_vector_registers ||
         (options.hook != nullptr && *options.hook);
}

NextStep SnapshotTask::advance() {
  if (armed_timer_) return poll_sample();
  if (stop_ && !was_inspected_) return poll_stop();
  if (const NextStep next_step = advance_release()) return next_step;
  const TimePoint now = Clock::now();
  if (now < attempt_time_) return attempt_time_;
  attempt_time_ = now;
  start_time_ = std::min(start_time_, now);
  deadline_ = std::min(deadline_, now + kSnapshotTimeout);
  return start_attempt();
}

NextStep SnapshotTask::advance_release() {
  if (!stop_) return std::nullopt;
  stop_->release();
  if (stop_->poll_state() != ThreadStop::State::kEnded) return stop_->get_next_poll_time();
  // A stopped thread has the state R until it has reentered its group stop, or for good after a SIGCONT.
  if (state == 'T' && Clock::now() < std::min(attempt_time_ + kMinAttemptTimeout, deadline_) &&
      read_thread_status(*process_, thread_id_).value_or(ThreadStatus()).state == 'R') {
    return Clock::now() + kMaxRetryDelay;
  }
  stop_.reset();
  return std::nullopt;
}

NextStep SnapshotTask::start_attempt() {
  // Arming the timer is harmless in any state, so a thread that was running needs no check first.
  if (record_->was_sampled) {
    if (const auto time = request_sample()) return time;
  }
  const Process& process = *process_;
  if (record_->are_timers_refused && attempt_time_ == start_time_) {
    state = 'R';
    const std::lock_guard lock(record_->mutex);
    if (record_->interrupts.has_only_computed(process, thread_id_)) return start_stop({});
  }
  const auto thread = read_thread_status(process, thread_id_);
  if (!thread) return finish(forward_error(thread));
  if (thread->has_exited()) return finish(make_error(ESRCH, "the main thread exited (zombie)"));
  state = thread->state;
  has_slept_ =
      std::exchange(sleep_count_, thread->sleep_count).value_or(thread->sleep_count) != thread->sleep_count;
  const bool wakes_often = has_slept_ && attempt_time_ - start_time_ >= kSingleSleepTimeout;
  const Duration polling_time = wakes_often ? kSleepPollingTime : Duration();
  const auto context =
      state == 'R' && !wakes_often ? std::nullopt : read_blocked_context(process, thread_id_, polling_time);
  if (state == 'R' && !context) {
    if (const auto time = request_sample()) return time;
  }
  if (thread->tracer_id != 0)
    return is_tgfs_tracer(thread->tracer_id) ? retry() : refuse({EPERM, "the thread has a tracer"});
  if (context) {
    if (context->system_call == SYS_rt_sigtimedwait) record_->uses_signal_wait = true;
    if (Status checked = check_not_waiting_for_mount(process, context); !checked) return finish(checked);
    if (!options.needs_all_registers || !can_stop_sleeping_thread(state, *context))
      return copy_sleeping_thread(*thread, *context, polling_time);
  } else if (state != 'R') {
    const auto text = process.read_thread_file(thread_id_, "syscall");
    return text ? retry() : refuse(text.error());
  }
  // Two node servers that stopped each other's tracing threads would deadlock.
  static const pid_t own_pid = getpid();
  if ((thread->has_tgfs_name || process.get_pid() == own_pid) && process.is_tgfs_daemon()) {
    return context ? copy_sleeping_thread(*thread, *context, polling_time)
                   : refuse({EBUSY, "the process is a tgfs daemon, which is never stopped"});
  }
  return request_stop(*thread, context);
}

// Returns nothing if the thread needs a stop.
std::optional<TimePoint> SnapshotTask::request_sample() {
  if (needs_stop()) return std::nullopt;
  auto timer = take_timer();
  if (!timer || !*timer) return std::nullopt;
  if (!(*timer)->can_sample()) {
    return_timer(std::move(*timer));
    return std::nullopt;
  }
  if (!(*timer)->arm(0)) return std::nullopt;
  armed_timer_ = std::move(*timer);
  check_time_ = kNever;
  return Clock::now() + kSampleDelay;
}

NextStep SnapshotTask::poll_sample() {
  if (const auto sample = armed_timer_->find_sample()) {
    snapshot = {thread_id_, sample->registers};
    user_registers.reset();
    state = 'R';
    sampled_cpu = sample->cpu;
    options.stack->copy_sample(*sample);
    return_timer(std::move(armed_timer_));
    record_->was_sampled = true;
    return finish({});
  }
  const TimePoint now = Clock::now();
  const Duration waiting_time = now - attempt_time_;
  // The thread may be waiting for the caller's CPU, so the caller sleeps once before the first check.
  if (check_time_ == kNever) check_time_ = now + 2 * kSampleDelay;
  if (now >= std::min(check_time_, deadline_)) {
    if (!is_in_context(*process_, thread_id_, std::nullopt) || now >= get_attempt_deadline()) {
      if (armed_timer_->find_sample()) return kImmediately;
      armed_timer_.reset();
      record_->was_sampled = false;
      return retry();
    }
    check_time_ = now + waiting_time;
  }
  return now + std::clamp<Duration>(waiting_time / 16, kSampleDelay, 5ms);
}

// A `polling_time` is given for a thread that wakes too often.
NextStep SnapshotTask::copy_sleeping_thread(const ThreadStatus& thread, const BlockedContext& context,
                                            Duration polling_time) {
  const auto is_in_same_call = [&] {
    return read_blocked_context(*process_, thread_id_, polling_time) == context;
  };
  snapshot = {thread_id_, context.registers, std::nullopt, context};
  user_registers.reset();
  sleeping_status_ = thread;
  copy_thread_memory();
  // Reading the context waits until the thread is off its CPU, so any run since has changed the status.
  if (!is_in_same_call()) return retry();
  if (thread.state != 'R' && read_thread_status(*process_, thread_id_) == thread) return finish({});
  const bool is_stable = polling_time > Duration() &&
                         (options.stack == nullptr || options.stack->is_unchanged()) && is_in_same_call();
  return is_stable ? finish({}) : retry();
}

NextStep SnapshotTask::request_stop(const ThreadStatus& thread,
                                    const std::optional<BlockedContext>& context) {
  StopRequest request{.expected_context = context};
  if (state != 'T') {
    request.signal_number = record_->uses_signal_wait ? 0 : choose_ignored_signal(thread);
    auto timer = request.signal_number != 0 ? take_timer() : nullptr;
    if (!timer) return timer.error().code == ESRCH ? retry() : refuse(timer.error());
    request.timer = std::move(*timer);
    const std::lock_guard lock(record_->mutex);
    if (!request.timer && !context &&
        !record_->interrupts.allows_interrupt(*process_, thread_id_, thread,
                                              std::exchange(was_running_, true)) &&
        !options.forbids_stop) {
      // Unless the thread sleeps, only a scheduler tick changes the decision.
      return retry(has_slept_ ? Duration() : kInterruptRetryDelay);
    }
  }
  return start_stop(std::move(request));
}

NextStep SnapshotTask::start_stop(StopRequest request) {
  if (options.forbids_stop) return finish(make_error(EPERM, "the thread needs a stop"));
  request.process = process_;
  request.thread_id = thread_id_;
  request.needs_vector_registers = options.needs_vector_registers;
  // On a starved host the inspection begins late, and would otherwise never succeed.
  request.max_idle_pause = std::max(kMinIdlePause, attempt_time_ - start_time_);
  snapshot.blocked_context = request.expected_context;
  stop_.emplace(std::move(request));
  was_inspected_ = false;
  return kImmediately;
}

NextStep SnapshotTask::poll_stop() {
  if (stop_->poll_state() == ThreadStop::State::kEnded) {
    const int error_code = stop_->get_error_code();
    stop_.reset();
    if (error_code == EINTR) {
      if (++refusal_count_ < kMaxSeizureTimeoutCount) return retry();
      return refuse({EBUSY, "the thread cannot be stopped: another one is blocked in execve"});
    }
    // EPERM may come from a concurrent read whose tracer has already detached, so only a series of refusals
    // counts.
    if (error_code == 0 || error_code == ESRCH || ++refusal_count_ < kMaxRefusalCount) return retry();
    return refuse({error_code, fmt::format("PTRACE_SEIZE: {}", get_error_name(error_code))});
  }
  StoppedThread* thread = stop_->begin_inspection();
  if (thread == nullptr) {
    const TimePoint now = Clock::now();
    if (now >= get_attempt_deadline()) stop_->release();
    if (now < deadline_) return stop_->get_next_poll_time();
    stop_.reset();
    return retry();
  }
  user_registers = thread->registers;
  if (thread->was_in_user_mode) snapshot.blocked_context.reset();
  snapshot = {thread_id_, arch::convert_registers(thread->registers), thread->registers.thread_pointer,
              snapshot.blocked_context, std::move(thread->vector_registers)};
  copy_thread_memory();
  was_inspected_ = stop_->end_inspection();
  if (thread->timer) {
    return_timer(std::move(thread->timer));
  } else if (!snapshot.blocked_context) {
    const std::lock_guard lock(record_->mutex);
    record_->interrupts.record_stop();
  }
  return was_inspected_ ? finish({}) : kImmediately;
}

void SnapshotTask::copy_thread_memory() {
  if (options.stack != nullptr)
    options.stack->copy_stack(snapshot.registers[unwind::kStackPointer].value_or(0), record_->stack_end);
  if (options.hook != nullptr && *options.hook) (*options.hook)(snapshot);
}

Result<std::unique_ptr<UserModeTimer>> SnapshotTask::take_timer() {
  if (record_->are_timers_refused) return nullptr;
  if (const std::lock_guard lock(record_->mutex); record_->timer) return std::move(record_->timer);
  auto timer = UserModeTimer::create(thread_id_);
  // perf_event_open takes no pidfd.
  if (!process_->has_thread(thread_id_)) return make_exited_error();
  record_->are_timers_refused = timer && !*timer;
  return timer;
}

void SnapshotTask::return_timer(std::unique_ptr<UserModeTimer> timer) {
  const std::lock_guard lock(record_->mutex);
  if (UserModeTimer::count_timers() <= kMaxKeptTimerCount) record_->timer.swap(timer);
}

TimePoint SnapshotTask::get_attempt_deadline() const {
  return std::min(deadline_, attempt_time_ + std::max(kMinAttemptTimeout, attempt_time_ - start_time_));
}

NextStep SnapshotTask::finish(Status result) {
  status = std::move(result);
  start_time_ = kNever;
  refusal_count_ = 0;
  return std::nullopt;
}

NextStep SnapshotTask::refuse(const Error& error) {
  if (Clock::now() < std::min(start_time_ + kRefusalTimeout, deadline_) && error.code != EACCES)
    return retry();
  return finish(tl::unexpected(explain_trace_error(*process_, thread_id_, error)));
}

NextStep SnapshotTask::retry(Duration min_delay) {
  const TimePoint now = Clock::now();
  if (now >= deadline_) {
    return finish(
        make_error(ETIMEDOUT,
                   "the thread stayed in the kernel or had no CPU until the deadline, and a stop could "
                   "have shortened its system call"));
  }
  const Duration waiting_time = now - start_time_;
  const Duration delay = waiting_time < kRefusalTimeout ? std::min(waiting_time / 8, kMaxRetryDelay) : 1ms;
  return attempt_time_ = now + std::max(delay, min_delay);
}

}  // namespace tgfs::process
