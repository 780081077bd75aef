#include "provider/process/capture/tracer.h"

#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <deque>
#include <map>
#include <mutex>

#include "base/common/event_count.h"
#include "base/common/polling_round.h"
#include "provider/process/capture/call_completion.h"
#include "provider/process/capture/sleeping_call.h"
#include "provider/process/capture/tracer_pool.h"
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
// For a thread that a signal has woken to get a CPU.
constexpr Duration kMaxDiversionDelay = 20ms;
constexpr Duration kMaxCheckInterval = 500us;
constexpr std::chrono::nanoseconds kPollInterval = 5ms;
// Of a tracer that only completes calls. It also wakes at each stop of a thread.
constexpr Duration kMinCompletionCheckInterval = 10ms;
constexpr Duration kMaxCompletionCheckInterval = 500ms;
// A thread that resumes takes the CPU of a worker or of the event loop for a time slice. So after the end of
// a capture it stays stopped until no other has ended for the first time, but at most for the second.
constexpr Duration kReplyDelay = 200us;
constexpr Duration kMaxReplyDelay = 1ms;

std::atomic<TimePoint> last_capture_time;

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
  Tracee(StopRequest request, bool is_bystander)
      : StopRequest(std::move(request)),
        state(is_bystander ? State::kEnding : State::kWaiting),
        is_bystander_(is_bystander) {}

  // `previous` is the thread before this one. If both wait for the same execve, only that one times out.
  void seize(const Tracee& previous) {
    if (previous.process == process && previous.result.error_code == EINTR) return fail(EINTR);
    if (is_released) return fail(0);
    if (const int error_code = report_->seize_thread()) return fail(error_code);
    is_traced_ = true;
  }

  void fail(int error_code) {
    result.error_code = error_code;
    state = State::kEnded;
  }

  void request_stop() {
    if (state != State::kWaiting) return;
    sleep_deadline_ = Clock::now() + max_sleep;
    if (!timer) return interrupt_if_running();
    // ptrace takes no pidfd, so this check, like that of an interrupt, shows that the ID is still the
    // process's.
    if (!process->has_thread(thread_id) || !timer->arm(signal_number)) abandon();
  }

  void advance(TimePoint now, bool is_check_due) {
    if (may_stop() && (is_check_due || !is_bystander_ || needs_tracer())) poll_stop();
    if (is_traced_ && completion_) completion_->check_deadline(now);
    if (state == State::kWaiting && !timer && !is_interrupted_) interrupt_if_running();
    if (state == State::kWaiting && is_check_due) check_progress();
    if (is_released) cancel_unless_pending();
    if (state == State::kWaiting && now >= deadline_) abandon();
  }

  void cancel_unless_pending() {
    if (state == State::kWaiting && deadline_ == kNever) cancel_stop();
  }

  void expire_deadline() {
    is_released = true;
    deadline_ = TimePoint();
  }

  bool is_pause_over(TimePoint now) const { return state == State::kStopped && now >= deadline_; }
  // Whether the calls of the process's other threads still depend on their tracer.
  bool protects_bystanders() const {
    return !bystander_ids.empty() && (state == State::kWaiting || (state == State::kStopped && !is_released));
  }

  // Whether an ignored signal has woken another thread, which has not taken it yet. If this thread took it,
  // the other would return from its call without a stop.
  bool awaits_diverted_signal(TimePoint now) {
    diversion_deadline_ = std::min(diversion_deadline_, now + kMaxDiversionDelay);
    if (bystander_ids.size() <= 1 || now >= diversion_deadline_ || !has_shared_signal()) return false;
    const auto is_woken = [this](pid_t id) {
      const ThreadStatus other = read_tracee_status(id).value_or(ThreadStatus());
      return id != thread_id && (other.state == 'R' || other.state == 't') &&
             (other.shared_pending_signals & other.get_discarded_signals() & ~other.blocked_signals) != 0;
    };
    return std::ranges::any_of(bystander_ids, is_woken);
  }

  // Also applies to an abandoned thread or a bystander, whose stop allows its detach.
  void interrupt_if_running() {
    if (!may_stop() || needs_tracer()) return;
    if (may_interrupt()) {
      is_interrupted_ = ptrace(PTRACE_INTERRUPT, thread_id, nullptr, nullptr) == 0;
      deadline_ = Clock::now() + kStopTimeout;
    } else if (state == State::kWaiting) {
      poll_stop();  // The seizure of a stopped thread is its stop.
      if (state == State::kWaiting && Clock::now() >= sleep_deadline_) abandon();
    }
  }

  void resume() {
    state = State::kEnding;
    if (!result.is_group_stop)
      completion_ =
          CallCompletion::repair_call(process->get_pid(), thread_id, result.registers, intercepted_signal_);
    if (completion_) {
      state = State::kEnded;
    } else if (is_bystander_ && intercepted_signal_ != 0 && !causes_signal_queuing()) {
      ptrace(PTRACE_CONT, thread_id, nullptr, intptr_t{intercepted_signal_});  // Another signal may follow.
    } else {
      detach(intercepted_signal_);
    }
  }

  bool is_abandoned() const { return state == State::kEnding && !is_bystander_; }
  // Whether the thread can come to a stop, at which it waits for the tracer.
  bool may_stop() const { return is_traced_ && state != State::kStopped; }
  bool needs_polling() const {
    return may_stop() || (state == State::kStopped && diversion_deadline_ != kNever);
  }
  bool has_traced_id(pid_t id) const { return is_traced_ && thread_id == id; }
  // Whether the exit of the tracer could leave a call of the thread interrupted.
  bool needs_tracer() const { return is_traced_ && (is_interrupted_ || completion_); }
  TimePoint get_call_deadline() const {
    return is_traced_ && completion_ ? completion_->get_deadline() : kNever;
  }
  void cancel_completion() {
    if (is_traced_ && completion_) completion_->cancel();
  }
  // The kernel reports the exit of a main thread only after that of all others.
  void check_exit() {
    if (needs_tracer() && read_tracee_status(thread_id).value_or(ThreadStatus()).has_exited())
      forget_thread();
  }

  // These two are for the node server, before the round's start and after the tracer's exit.
  void prepare_trace() { report_.emplace(process, thread_id); }
  void finish_trace() {
    report_.reset();
    close_timer();
  }

  using StopRequest::bystander_ids;
  using StopRequest::process;
  using StopRequest::thread_id;
  // Only the tracer changes it. The thread stays in kEnding if it is abandoned.
  std::atomic<State> state;
  std::atomic<bool> is_released = false;
  StopResult result;

 private:
  // The only condition of an interrupt for a stop.
  bool may_interrupt() {
    if (is_in_context(*process, thread_id, std::nullopt))
      return state != State::kWaiting || !has_slept_in_transfer_;
    const auto context = state == State::kWaiting ? read_blocked_context(*process, thread_id) : std::nullopt;
    if (!context) return false;
    const SleepingCall call = examine_sleeping_call(*process, thread_id, *context);
    has_slept_in_transfer_ |= call.kind == SleepingCall::Kind::kTransfer;
    if (!interrupts_sleep || call.kind != SleepingCall::Kind::kRestartable ||
        !is_in_context(*process, thread_id, context))
      return false;
    interrupted_call_ = call;
    return true;
  }

  // Whether only this thread's tracer makes Linux queue the intercepted signal, after the round's stops. Each
  // one would restart the timeout of the thread's call, for as long as another thread's remainder blocks.
  bool causes_signal_queuing() const {
    return is_released && thread_id == process->get_pid() && intercepted_signal_ != SIGCHLD;
  }

  bool has_shared_signal() const {
    const __ptrace_peeksiginfo_args range{.flags = PTRACE_PEEKSIGINFO_SHARED, .nr = 1};
    siginfo_t info{};
    return ptrace(PTRACE_PEEKSIGINFO, thread_id, &range, &info) > 0;
  }

  void poll_stop() {
    siginfo_t info{};
    // With WNOWAIT the kernel still delivers an intercepted signal if the tracer exits. The call fails if
    // execve has given the thread another ID.
    if (waitid(P_PID, thread_id, &info, WSTOPPED | WEXITED | WNOWAIT | WNOHANG | __WALL) != 0)
      return forget_thread();
    if (info.si_pid == 0) return;
    const auto registers = info.si_code == CLD_TRAPPED ? arch::read_user_registers(thread_id) : std::nullopt;
    if (!registers) return forget_thread();
    if (completion_) {
      if (const auto signal = completion_->handle_stop(info.si_status)) detach(*signal);
      return;
    }
    is_interrupted_ = false;
    std::exchange(interrupted_call_, {}).restore_remainder(thread_id, *registers);
    const int event = info.si_status / 256;
    result.is_group_stop = event == PTRACE_EVENT_STOP && info.si_status % 256 != SIGTRAP;
    intercepted_signal_ = event == 0 ? info.si_status : 0;
    if (timer && !result.is_group_stop && intercepted_signal_ != signal_number) {
      // A detach would leave the timer's signal pending.
      if (!timer->cancel() && timer->can_sample()) {
        ptrace(PTRACE_CONT, thread_id, nullptr, intptr_t{intercepted_signal_});
        return cancel_stop();
      }
    } else if (timer && !result.is_group_stop && ptrace(PTRACE_GETSIGINFO, thread_id, nullptr, &info) == 0 &&
               timer->has_sent(info)) {
      // The signal is suppressed, because the thread may have installed a handler since it was chosen.
      intercepted_signal_ = 0;
      waitid(P_PID, thread_id, &info, WSTOPPED | WNOHANG | __WALL);  // Suppresses it if the tracer dies.
      move_timer(result.fired_timer);
    }
    close_timer();
    report_->record_stop(result.is_group_stop);
    result.registers = *registers;
    if (state == State::kEnding) return resume();
    if (needs_vector_registers) result.floating_point_state = arch::read_floating_point_state(thread_id);
    if (const auto& legacy_state = result.floating_point_state)
      result.vector_registers = arch::read_vector_registers(thread_id, *legacy_state);
    deadline_ = Clock::now() + max_pause;
    state = State::kStopped;
  }

  // Gives up on a thread that has gone to sleep.
  void check_progress() {
    const auto status = read_tracee_status(thread_id);
    if (!status || status->has_exited()) return forget_thread();
    const uint64_t signal = timer ? get_signal_bit(signal_number) : 0;
    // The thread has blocked the signal since it was chosen, and stops as soon as it unblocks it.
    if ((status->pending_signals & signal) != 0 || status->state == 't') return;
    if (deadline_ == kNever) {
      if ((status->state != 'R' && Clock::now() >= sleep_deadline_) ||
          (status->blocked_signals & signal) != 0)
        cancel_stop();
    } else if (status->state != 'R') {
      abandon();
    } else if (timer) {
      deadline_ = std::min(deadline_, Clock::now() + kDeliveryTimeout);
    }
  }

  void cancel_stop() {
    if (!timer || timer->cancel()) return abandon();
    deadline_ = std::min(deadline_, Clock::now() + (timer->can_sample() ? kStopTimeout : kPollInterval));
  }

  void move_timer(std::unique_ptr<UserModeTimer>& new_owner) {
    UserModeTimer* const released = timer.release();
    std::atomic_signal_fence(std::memory_order_seq_cst);  // SIGKILL must not leave it with two owners.
    new_owner.reset(released);
  }

  void close_timer() {
    if (!timer) return;
    move_timer(closed_timer_);
    closed_timer_->close_event();
  }

  // PTRACE_DETACH needs a stop, but the exit of the tracer detaches in any state, and wakes no sleeping
  // thread.
  void abandon() {
    close_timer();
    if (state != State::kEnded) state = State::kEnding;
  }

  void forget_thread() {
    is_traced_ = false;
    abandon();
  }

  // Fails if SIGKILL has ended the stop.
  void detach(int signal) {
    is_traced_ = false;
    if (ptrace(PTRACE_DETACH, thread_id, nullptr, intptr_t{signal}) == 0) state = State::kEnded;
  }

  const bool is_bystander_;
  // Of the pause. Before that, it is set once a stop is pending.
  TimePoint deadline_ = kNever;
  TimePoint sleep_deadline_;
  TimePoint diversion_deadline_ = kNever;
  bool is_traced_ = false;
  bool is_interrupted_ = false;  // Until the stop.
  // When it next runs, it may still be in that call, whose remainder could block for good.
  bool has_slept_in_transfer_ = false;
  SleepingCall interrupted_call_;
  int intercepted_signal_ = 0;
  std::optional<CallCompletion> completion_;
  std::optional<TraceReport> report_;
  std::unique_ptr<UserModeTimer> closed_timer_;
};

// The threads that one tracer stops together.
class TraceRound final : public TracerJob, public std::enable_shared_from_this<TraceRound> {
 public:
  // Adds `request` to the calling thread's open round, which it stores in `round`.
  static Tracee& add_request(StopRequest request, std::shared_ptr<TraceRound>& round) {
    thread_local std::weak_ptr<TraceRound> open_round;
    for (round = open_round.lock();; open_round = round = std::make_shared<TraceRound>()) {
      if (!round) continue;
      const std::lock_guard lock(round->mutex_);
      if (round->start_time_ == kNever && round->tracees_.size() < kMaxTraceeCount)
        return round->tracees_.emplace_back(std::move(request), /*is_bystander=*/false);
    }
  }

  void start_tracer() {
    std::unique_lock lock(mutex_);
    const TimePoint start_time = std::exchange(start_time_, std::min(start_time_, Clock::now()));
    if (start_time == kNever) add_bystanders();
    lock.unlock();
    if (tracer_id_ == 0 && start_time < Clock::now() - kPollInterval) retry_tracer_creation();
    if (start_time != kNever) return;
    std::ranges::for_each(tracees_, &Tracee::prepare_trace);
    submit_tracer_job(shared_from_this());
  }

  // Requires that the tracer has started.
  bool has_held_thread() const {
    return std::ranges::any_of(tracees_, [](const Tracee& tracee) {
      return tracee.state == State::kStopped && !tracee.is_released;
    });
  }

  std::atomic<bool> has_ended = false;  // The tracer has exited, or only completes calls.
  std::atomic<bool> is_tracer_exiting = false;
  std::atomic<TimePoint> capture_time;  // When the last of its captures ended without `release`.
  EventCount releases;

 private:
  void add_bystanders() {
    std::map<pid_t, ProcessPointer> bystanders;
    for (const Tracee& tracee : tracees_) {
      for (const pid_t thread_id : tracee.bystander_ids) bystanders[thread_id] = tracee.process;
    }
    for (const Tracee& tracee : tracees_) bystanders.erase(tracee.thread_id);
    for (const auto& [thread_id, process] : bystanders)
      tracees_.emplace_back(StopRequest{process, thread_id}, /*is_bystander=*/true);
  }

  size_t count_tracees(State state) const {
    return std::ranges::count_if(tracees_, [state](const Tracee& tracee) { return tracee.state == state; });
  }

  void finish_job(int error_code) override {
    for (Tracee& tracee : tracees_) {
      if (error_code != 0) tracee.fail(error_code);
      tracee.finish_trace();
    }
    has_ended = true;
    end_polling_rounds();
  }

  void run_in_tracer() override {
    tracer_id_ = gettid();
    // No thread is stopped yet while a seizure waits.
    if (int timer = 0; start_seizure_timer(tracer_id_, timer)) {
      for (const Tracee* previous = &tracees_.front(); Tracee & tracee : tracees_)
        tracee.seize(*std::exchange(previous, &tracee));
      syscall(SYS_timer_delete, timer);
    } else {
      for (Tracee& tracee : tracees_) tracee.fail(errno);
    }
    for (Tracee& tracee : tracees_) tracee.request_stop();
    serve_stops();
    complete_calls();
    is_tracer_exiting = true;
  }

  // Waits for `signal_number` SIGTERM or the death of the node server.
  void wait_for_signal(int signal_number, std::chrono::nanoseconds timeout) {
    sigset_t signals{};
    sigaddset(&signals, kParentDeathSignal);
    sigaddset(&signals, SIGTERM);
    sigaddset(&signals, signal_number);
    siginfo_t info{};
    const timespec interval{0, timeout.count()};
    const int64_t received = syscall(SYS_rt_sigtimedwait, &signals, &info, &interval, sizeof(uint64_t));
    const bool has_server_died = received == kParentDeathSignal && info.si_pid == server_pid_;
    is_orphaned_ |= has_server_died;
    is_terminating_ |= received == SIGTERM;
    if (has_server_died || received == SIGTERM) std::ranges::for_each(tracees_, &Tracee::expire_deadline);
  }

  TimePoint get_resume_time() const {
    return std::min(last_capture_time.load() + kReplyDelay, capture_time.load() + kMaxReplyDelay);
  }

  void resume_threads(TimePoint now) {
    const bool has_replied = now >= get_resume_time();
    for (Tracee& tracee : tracees_) {
      const auto protects_tracee = [&](const Tracee& other) {
        return other.process == tracee.process && other.protects_bystanders();
      };
      const bool is_free = tracee.state == State::kStopped && tracee.is_released && has_replied &&
                           std::ranges::none_of(tracees_, protects_tracee);
      if (!is_free && !tracee.is_pause_over(now)) continue;
      if (!tracee.awaits_diverted_signal(now)) tracee.resume();
    }
  }

  void serve_stops() {
    const TimePoint start_time = Clock::now();
    TimePoint check_time = start_time + kFirstCheckDelay;
    for (size_t reported_count = tracees_.size();;) {
      const uint32_t release_count = releases.get_count();
      const TimePoint now = Clock::now();
      const Duration interval = (now - start_time) / 2;
      const bool is_check_due = now >= check_time;
      if (is_check_due) {
        check_time = now + std::clamp<Duration>(interval, kFirstCheckDelay, 2 * kMaxCheckInterval);
        wait_for_signal(kParentDeathSignal, {});
      }
      resume_threads(now);
      for (Tracee& tracee : tracees_) tracee.advance(now, is_check_due);
      // An abandoned thread stays seized until the tracer exits, and no other stop can have it.
      if (is_check_due && std::ranges::any_of(tracees_, &Tracee::is_abandoned))
        std::ranges::for_each(tracees_, &Tracee::cancel_unless_pending);
      const size_t waiting_count = count_tracees(State::kWaiting);
      if (waiting_count + count_tracees(State::kStopped) == 0) return;
      if ((waiting_count == 0 || is_check_due) &&
          std::exchange(reported_count, waiting_count) != waiting_count)
        end_polling_rounds();
      // A thread may be waiting for the tracer's CPU, so the wait is a sleep.
      const bool needs_polling = std::ranges::any_of(tracees_, &Tracee::needs_polling);
      const Duration delay =
          needs_polling ? std::clamp<Duration>(interval, 20us, kMaxCheckInterval) : kPollInterval;
      const TimePoint resume_time = get_resume_time();
      releases.wait_for_event(release_count,
                              std::min(Clock::now() + delay, resume_time > now ? resume_time : kNever));
    }
  }

  void complete_calls() {
    // The close of a timer takes long enough for a signal to stop its abandoned thread.
    for (Tracee& tracee : tracees_) tracee.advance(Clock::now(), /*is_check_due=*/true);
    if (std::ranges::none_of(tracees_, &Tracee::needs_tracer)) return;
    for (Tracee& tracee : tracees_) tracee.is_released = true;
    has_ended = true;
    end_polling_rounds();
    struct sigaction default_action {};
    set_immediate_handler(SIGCHLD, &default_action, nullptr);
    const TimePoint start_time = Clock::now();
    for (TimePoint check_time = start_time + kMinCompletionCheckInterval;;) {
      // The descriptors are the node server's, and would keep its connections and locks.
      if (std::exchange(is_orphaned_, false)) closefrom(0);
      const TimePoint now = Clock::now();
      for (Tracee& tracee : tracees_) tracee.advance(now, /*is_check_due=*/true);
      // SIGKILL may follow, which would leave the threads with the registers of a remainder.
      if (is_terminating_) std::ranges::for_each(tracees_, &Tracee::cancel_completion);
      release_unknown_threads();
      if (now >= check_time) {
        check_time = now + std::clamp((now - start_time) / 10, kMinCompletionCheckInterval,
                                      kMaxCompletionCheckInterval);
        std::ranges::for_each(tracees_, &Tracee::check_exit);
        std::ranges::for_each(tracees_, &Tracee::interrupt_if_running);
      }
      if (std::ranges::none_of(tracees_, &Tracee::needs_tracer)) return;
      TimePoint wake_time = check_time;
      for (const Tracee& tracee : tracees_) wake_time = std::min(wake_time, tracee.get_call_deadline());
      wait_for_signal(SIGCHLD, wake_time - now);
    }
  }

  // Collects the threads that have exited, for which an execve or the parent waits, and detaches one to which
  // execve has given another ID.
  void release_unknown_threads() {
    for (siginfo_t info{};; info = {}) {
      waitid(P_ALL, 0, &info, WSTOPPED | WEXITED | WNOWAIT | WNOHANG | __WALL);
      const pid_t thread_id = info.si_pid;
      const auto is_known = [&](const Tracee& tracee) { return tracee.has_traced_id(thread_id); };
      if (thread_id == 0 || std::ranges::any_of(tracees_, is_known)) return;
      if (info.si_code == CLD_TRAPPED)
        ptrace(PTRACE_DETACH, thread_id, nullptr, intptr_t{info.si_status < NSIG ? info.si_status : 0});
      waitid(P_PID, thread_id, &info, WEXITED | WNOHANG | __WALL);
    }
  }

  std::mutex mutex_;  // Guards `start_time_`, and `tracees_` until then.
  std::deque<Tracee> tracees_;
  TimePoint start_time_ = kNever;
  const pid_t server_pid_ = getpid();
  std::atomic<pid_t> tracer_id_ = 0;
  bool is_orphaned_ = false;
  bool is_terminating_ = false;
};

ThreadStop::ThreadStop(StopRequest request)
    : has_timer_(request.timer != nullptr), tracee_(TraceRound::add_request(std::move(request), round_)) {}

ThreadStop::~ThreadStop() {
  // After an interrupt, the delay would gain nothing and divert more signals (journal/spare-tracers.md).
  if (has_timer_ && tracee_.state == State::kStopped && !tracee_.is_released)
    round_->capture_time = last_capture_time = Clock::now();
  tracee_.is_released = true;
  if (tracee_.state == State::kWaiting || !round_->has_held_thread()) round_->releases.add_event();
}

State ThreadStop::poll_state() {
  round_->start_tracer();
  return round_->has_ended ? State::kEnded : tracee_.state.load();
}

TimePoint ThreadStop::get_next_poll_time() const {
  return Clock::now() + (round_->is_tracer_exiting ? 30us : kPollInterval);
}

StopResult& ThreadStop::get_result() { return tracee_.result; }

void ThreadStop::release() {
  if (!tracee_.is_released.exchange(true)) round_->releases.add_event();
}

}  // namespace tgfs::process
