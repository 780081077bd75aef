#include "provider/process/capture/tracer.h"

#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <deque>
#include <mutex>

#include "base/common/event_count.h"
#include "base/common/polling_round.h"
#include "base/common/thread_pool.h"
#include "provider/arch/system_calls.h"
#include "provider/process/capture/stop_hazards.h"
#include "provider/process/helper_process.h"
#include "provider/process/stop_state.h"

// glibc's other name of sigaction. ThreadSanitizer intercepts the usual one, and delays the handler.
extern "C" decltype(sigaction) set_immediate_handler asm("__sigaction");

namespace tgfs::process {
namespace {

using namespace std::chrono_literals;
using State = ThreadStop::State;

// Each further thread lengthens the pause of the others by about 20 us.
constexpr size_t kMaxTraceeCount = 32;
// When the state of a thread that has not stopped is first checked.
constexpr Duration kFirstCheckDelay = 150us;
// For a thread that is bound to stop, but gets no CPU or has blocked the signal.
constexpr Duration kStopTimeout = 5s;
// For a thread whose signal is no longer pending. It is about to stop, unless it has accepted the signal.
constexpr Duration kDeliveryTimeout = 500ms;
constexpr Duration kMaxShortSleep = 2ms;
constexpr std::chrono::nanoseconds kPollInterval = 5ms;
// The tracer shares a HelperMutex with the node server, so it blocks if that is paused while it holds it.
constexpr timeval kStallCheckInterval{.tv_usec = 200'000};

ThreadPool& get_tracers() {
  // There is one job for each round.
  static ThreadPool tracers({.burst_thread_count = SIZE_MAX, .max_thread_count = SIZE_MAX});
  return tracers;
}

TGFS_UNINSTRUMENTED void cancel_seizure(int /*signal_number*/, siginfo_t* /*info*/, void* context) {
  arch::cancel_system_call(*static_cast<ucontext_t*>(context), SYS_ptrace);
}

// PTRACE_SEIZE waits for an execve of the process, which may wait for a hung file system, or for this tracer
// to collect the threads that it has killed. `timer` ends that wait of the calling thread with EINTR.
// Before glibc 2.34, its timer_create allocates memory.
bool start_seizure_timer(pid_t thread_id, int& timer) {
  struct sigaction action {};
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  action.sa_sigaction = cancel_seizure;
  sigevent event{.sigev_signo = SIGURG, .sigev_notify = SIGEV_THREAD_ID, ._sigev_un = {._tid = thread_id}};
  const itimerspec period{{0, kPollInterval.count()}, {0, kPollInterval.count()}};
  sigset_t signals{};
  sigaddset(&signals, SIGURG);
  return set_immediate_handler(SIGURG, &action, nullptr) == 0 &&
         pthread_sigmask(SIG_UNBLOCK, &signals, nullptr) == 0 &&
         syscall(SYS_timer_create, CLOCK_MONOTONIC, &event, &timer) == 0 &&
         syscall(SYS_timer_settime, timer, 0, &period, nullptr) == 0;
}

}  // namespace

// One thread of a round. The methods are for its tracer, and so neither allocate nor free memory.
class Tracee : private StopRequest {
 public:
  explicit Tracee(StopRequest request) : StopRequest(std::move(request)) {}

  // `previous` is the thread before this one. If both wait for the same execve, only that one times out.
  void seize(const Tracee& previous) {
    if (previous.process == process && previous.result.error_code == EINTR) return fail(EINTR);
    if (is_released) return fail(0);
    if (const int error_code = seize_thread(thread_id, expected_context.has_value())) fail(error_code);
  }

  void fail(int error_code) {
    result.error_code = error_code;
    state = State::kEnded;
  }

  // ptrace takes no pidfd, so both checks also show that the ID is still the pinned process's.
  void request_stop() {
    if (state != State::kWaiting) return;
    if (timer && !(process->has_thread(thread_id) && timer->arm(signal_number))) return abandon();
    if (timer && !expected_context) return;
    if (!is_in_context(*process, thread_id, expected_context)) {
      if (!timer || !outlasts_short_sleeps) cancel_stop();
      return;
    }
    ptrace(PTRACE_INTERRUPT, thread_id, nullptr, nullptr);
    deadline_ = Clock::now() + kStopTimeout;
  }

  void advance(TimePoint now, bool is_check_due) {
    // An abandoned thread stops for a signal of its own, and must not wait for the end of the round.
    if (state == State::kWaiting || state == State::kEnding) poll_stop();
    if (state == State::kWaiting && is_check_due) check_progress();
    if (is_released) cancel_unless_pending();
    if (state == State::kWaiting && now >= deadline_) abandon();
    if (state == State::kStopped && (is_released || now >= deadline_)) detach();
  }

  void cancel_unless_pending() {
    if (state == State::kWaiting && deadline_ == kNever) cancel_stop();
  }

  // For a signal handler, which may have interrupted any other method. Ends a stop without a lock or
  // allocation.
  void force_detach() {
    siginfo_t info{};
    if (syscall(SYS_ptrace, PTRACE_GETSIGINFO, thread_id, nullptr, &info) != 0) return;
    was_detached = true;
    const bool is_event = info.si_code >> 8 == PTRACE_EVENT_STOP;
    const bool is_from_timer = info.si_signo == signal_number && UserModeTimer::is_timer_code(info.si_code);
    if (!is_event || info.si_signo == SIGTRAP) {
      if (const auto registers = arch::read_user_registers(thread_id))
        arch::restart_system_call(thread_id, *registers);
    } else if (state != State::kStopped) {
      may_have_mark_ = true;
      process->lock_wakeup_mark(thread_id, /*is_marked=*/true);
    }
    syscall(SYS_ptrace, PTRACE_DETACH, thread_id, nullptr,
            is_event || is_from_timer ? 0L : int64_t{info.si_signo});
  }

  // These two are for the tracer's parent thread, before the tracer's start and after its exit.
  void prepare_trace() const { register_tracer(thread_id); }
  void finish_trace() {
    unregister_tracer(thread_id);
    close_timer();
    if (may_have_mark_) process->adopt_wakeup_mark(thread_id);
  }

  using StopRequest::outlasts_short_sleeps;
  std::atomic<bool> was_detached = false;  // By force_detach, so the thread runs even in kStopped.
  // Only the tracer changes it. The thread stays in kEnding if it is abandoned.
  std::atomic<State> state = State::kWaiting;
  std::atomic<bool> is_released = false;
  StopResult result;

 private:
  void poll_stop() {
    siginfo_t info{};
    // With WNOWAIT the kernel still delivers an intercepted signal if the tracer exits. The call fails if
    // execve has given the thread another ID.
    if (waitid(P_PID, thread_id, &info, WSTOPPED | WEXITED | WNOWAIT | WNOHANG | __WALL) != 0)
      return abandon();
    if (info.si_pid == 0) return;
    const auto registers = info.si_code == CLD_TRAPPED ? arch::read_user_registers(thread_id) : std::nullopt;
    if (!registers) return abandon();
    const int event = info.si_status / 256;
    const bool is_group_stop = event == PTRACE_EVENT_STOP && info.si_status % 256 != SIGTRAP;
    intercepted_signal_ = event == 0 ? info.si_status : 0;
    if (timer && !is_group_stop && intercepted_signal_ != signal_number) {
      // A detach would leave the timer's signal pending.
      if (!timer->cancel() && (event == 0 || timer->can_sample())) {
        ptrace(PTRACE_CONT, thread_id, nullptr, intptr_t{intercepted_signal_});
        return cancel_stop();
      }
    } else if (timer && !is_group_stop && ptrace(PTRACE_GETSIGINFO, thread_id, nullptr, &info) == 0 &&
               timer->has_sent(info)) {
      // The signal is suppressed, because the thread may have installed a handler since it was chosen.
      intercepted_signal_ = 0;
      waitid(P_PID, thread_id, &info, WSTOPPED | WNOHANG | __WALL);  // Suppresses it if the tracer dies.
      result.was_in_user_mode = true;
    }
    close_timer();
    if (is_group_stop || expected_context) may_have_mark_ = true;
    record_trace_stop(*process, thread_id, is_group_stop);
    if (!is_group_stop) arch::restart_system_call(thread_id, *registers);
    if (event == PTRACE_EVENT_STOP && !is_group_stop) repeat_shortened_read(*registers);
    if (state == State::kEnding) return detach();
    result.registers = *registers;
    if (needs_vector_registers) result.vector_registers = arch::read_vector_registers(thread_id);
    deadline_ = Clock::now() + max_pause;
    state = State::kStopped;
  }

  // Random bytes and zeros can be read again from the start.
  void repeat_shortened_read(const arch::UserRegisters& registers) const {
    const auto call = arch::find_finished_call(registers);
    if (!call || call->result <= 0 || (call->number != SYS_read && call->number != SYS_getrandom)) return;
    const arch::Registers values = arch::convert_registers(registers);
    const auto get_argument = [&](size_t index) {
      return values[arch::kArgumentRegisters[index]].value_or(0);
    };
    const auto path = format_short_path("task/{}/fd/{}", thread_id, static_cast<uint32_t>(get_argument(0)));
    std::array<char, 32> link;
    if (static_cast<uint64_t>(call->result) < get_argument(call->number == SYS_read ? 2 : 1) &&
        (call->number == SYS_getrandom || is_memory_device(process->read_link(path.data(), link))))
      arch::repeat_system_call(thread_id);
  }

  // Gives up on a thread that has gone to sleep: waking it is what the timer avoids.
  void check_progress() {
    const auto status = try_read_thread_status(*process, thread_id);
    if (!status || status->has_exited()) return abandon();
    const uint64_t signal = timer ? get_signal_bit(signal_number) : 0;
    // The thread has blocked the signal since it was chosen, and stops as soon as it unblocks it.
    if ((status->pending_signals & signal) != 0 || status->state == 't') return;
    if (deadline_ == kNever) {
      if ((status->state != 'R' && !is_in_short_sleep(*status)) || (status->blocked_signals & signal) != 0)
        cancel_stop();
    } else if (status->state != 'R') {
      abandon();
    } else if (timer) {
      deadline_ = std::min(deadline_, Clock::now() + kDeliveryTimeout);
    }
  }

  // An ignored signal wakes a traced thread, so its call must be one that the kernel resumes.
  bool is_in_short_sleep(const ThreadStatus& status) {
    if (!outlasts_short_sleeps || status.state != 'S') return false;
    if (std::exchange(sleep_count_, status.sleep_count) != status.sleep_count) sleep_time_ = Clock::now();
    const auto context = read_blocked_context(*process, thread_id);
    return Clock::now() < sleep_time_ + kMaxShortSleep &&
           (!context ||
            arch::is_exactly_resumable(context->system_call.value_or(UINT64_MAX), context->registers));
  }

  void cancel_stop() {
    if (!timer || timer->cancel()) return abandon();
    deadline_ = std::min(deadline_, Clock::now() + (timer->can_sample() ? kStopTimeout : kPollInterval));
  }

  void close_timer() {
    if (!timer) return;
    UserModeTimer* const released = timer.release();
    std::atomic_signal_fence(std::memory_order_seq_cst);  // SIGKILL must not leave it with two owners.
    closed_timer_.reset(released);
    released->close_event();
  }

  // PTRACE_DETACH needs a stop, but the exit of the tracer detaches in any state, and wakes no sleeping
  // thread.
  void abandon() {
    close_timer();
    state = State::kEnding;
  }

  // Abandons the thread if SIGKILL has ended its stop.
  void detach() {
    state = State::kEnding;
    if (ptrace(PTRACE_DETACH, thread_id, nullptr, intptr_t{intercepted_signal_}) == 0) state = State::kEnded;
  }

  // Of the pause. Before that, it is set once a stop is pending. That stop is awaited, to repair an
  // interrupted system call or suppress the timer's signal.
  TimePoint deadline_ = kNever;
  uint64_t sleep_count_ = 0;
  TimePoint sleep_time_;  // When that count was first seen.
  int intercepted_signal_ = 0;
  std::unique_ptr<UserModeTimer> closed_timer_;
  std::atomic<bool> may_have_mark_ = false;
};

// The threads that one tracer stops together.
class TraceRound : public std::enable_shared_from_this<TraceRound> {
 public:
  // Adds `request` to the calling thread's open round, which it stores in `round`.
  static Tracee& add_request(StopRequest request, std::shared_ptr<TraceRound>& round) {
    thread_local std::weak_ptr<TraceRound> open_round;
    for (round = open_round.lock();; open_round = round = std::make_shared<TraceRound>()) {
      if (!round) continue;
      const std::lock_guard lock(round->mutex_);
      if (round->start_time_ == kNever && round->tracees_.size() < kMaxTraceeCount)
        return round->tracees_.emplace_back(std::move(request));
    }
  }

  void start_tracer() {
    std::unique_lock lock(mutex_);
    const TimePoint start_time = std::exchange(start_time_, std::min(start_time_, Clock::now()));
    lock.unlock();
    if (tracer_id_ == 0 && start_time < Clock::now() - kPollInterval) get_tracers().retry_thread_creation();
    if (start_time == kNever) get_tracers().submit_job([self = shared_from_this()] { self->run_tracer(); });
  }

  // Requires that the tracer has started.
  bool has_held_thread() const {
    return std::ranges::any_of(tracees_, [](const Tracee& tracee) {
      return tracee.state == State::kStopped && !tracee.is_released;
    });
  }

  std::atomic<bool> has_tracer_exited = false;
  std::atomic<bool> is_tracer_exiting = false;
  EventCount releases;

 private:
  size_t count_tracees(State state) const {
    return std::ranges::count_if(tracees_, [state](const Tracee& tracee) { return tracee.state == state; });
  }

  void run_tracer() {
    [[maybe_unused]] thread_local const int name_result = prctl(PR_SET_NAME, kTracerThreadName);
    std::ranges::for_each(tracees_, &Tracee::prepare_trace);
    if (const int error_code = run_in_helper_process([this] { trace_threads(); }, SIGKILL)) {
      for (Tracee& tracee : tracees_) tracee.fail(error_code);
    }
    std::ranges::for_each(tracees_, &Tracee::finish_trace);
    has_tracer_exited = true;
    end_polling_rounds();
  }

  // The timer and the handler end with the tracer.
  void start_stall_timer() {
    thread_local TraceRound* round;
    round = this;
    struct sigaction action {};
    action.sa_flags = SA_RESTART;
    action.sa_handler = [](int /*signal_number*/) {
      const int saved_errno = errno;
      if (round->is_stalled_.exchange(true)) std::ranges::for_each(round->tracees_, &Tracee::force_detach);
      errno = saved_errno;
    };
    const itimerval period{kStallCheckInterval, kStallCheckInterval};
    sigset_t signals{};
    sigaddset(&signals, SIGALRM);
    // The handler is instrumented, so ThreadSanitizer must delay it until the tracer is outside its runtime.
    sigaction(SIGALRM, &action, nullptr);
    pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
    setitimer(ITIMER_REAL, &period, nullptr);
  }

  void trace_threads() {
    tracer_id_ = gettid();
    start_stall_timer();
    // No thread is stopped yet while a seizure waits.
    if (int timer = 0; start_seizure_timer(tracer_id_, timer)) {
      for (const Tracee* previous = &tracees_.front(); Tracee & tracee : tracees_)
        tracee.seize(*std::exchange(previous, &tracee));
      syscall(SYS_timer_delete, timer);
    } else {
      for (Tracee& tracee : tracees_) tracee.fail(errno);
    }
    for (Tracee& tracee : tracees_) tracee.request_stop();
    serve_tracees();
    is_tracer_exiting = true;
  }

  void serve_tracees() {
    const TimePoint start_time = Clock::now();
    TimePoint check_time = start_time + kFirstCheckDelay;
    // Many such tracers run at once, and would take the CPU from their threads.
    const Duration max_delay = tracees_.front().outlasts_short_sleeps ? 3000us : 500us;
    for (size_t reported_count = tracees_.size();;) {
      is_stalled_ = false;
      const uint32_t release_count = releases.get_count();
      const TimePoint now = Clock::now();
      const Duration interval = (now - start_time) / 2;
      const bool is_check_due = now >= check_time;
      if (is_check_due) check_time = now + std::clamp<Duration>(interval, kFirstCheckDelay, 2 * max_delay);
      for (Tracee& tracee : tracees_) tracee.advance(now, is_check_due);
      // An abandoned thread stays seized until the tracer exits, and a signal that it ignores would wake it.
      if (is_check_due && count_tracees(State::kEnding) > 0)
        std::ranges::for_each(tracees_, &Tracee::cancel_unless_pending);
      const size_t waiting_count = count_tracees(State::kWaiting);
      if (waiting_count + count_tracees(State::kStopped) == 0) return;
      if ((waiting_count == 0 || is_check_due) &&
          std::exchange(reported_count, waiting_count) != waiting_count)
        end_polling_rounds();
      // A thread may be waiting for the tracer's CPU, so the wait is a sleep.
      const Duration delay =
          waiting_count > 0 ? std::clamp<Duration>(interval, 20us, max_delay) : kPollInterval;
      releases.wait_for_event(release_count, Clock::now() + delay);
    }
  }

  std::mutex mutex_;  // Guards `start_time_`, and `tracees_` until then.
  std::deque<Tracee> tracees_;
  TimePoint start_time_ = kNever;
  std::atomic<pid_t> tracer_id_ = 0;
  std::atomic<bool> is_stalled_ = false;  // The tracer's loop has not run since the last SIGALRM.
};

ThreadStop::ThreadStop(StopRequest request) : tracee_(TraceRound::add_request(std::move(request), round_)) {}

ThreadStop::~ThreadStop() {
  tracee_.is_released = true;
  if (tracee_.state == State::kWaiting || !round_->has_held_thread()) round_->releases.add_event();
}

State ThreadStop::poll_state() {
  round_->start_tracer();
  if (round_->has_tracer_exited) return State::kEnded;
  const State state = tracee_.state;
  return state == State::kStopped && tracee_.was_detached ? State::kEnding : state;
}

TimePoint ThreadStop::get_next_poll_time() const {
  return Clock::now() + (round_->is_tracer_exiting ? 30us : kPollInterval);
}

StopResult& ThreadStop::get_result() { return tracee_.result; }

void ThreadStop::release() {
  if (!tracee_.is_released.exchange(true)) round_->releases.add_event();
}

}  // namespace tgfs::process
