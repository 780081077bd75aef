#include "provider/process/capture/tracer.h"

#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <deque>
#include <mutex>

#include "base/common/event_count.h"
#include "base/common/polling_round.h"
#include "base/common/thread_pool.h"
#include "provider/process/stop_state.h"

namespace tgfs::process {
namespace {

using namespace std::chrono_literals;
using State = ThreadStop::State;

// Each further thread lengthens the pause of the others by about 20 us.
constexpr size_t kMaxTraceeCount = 32;
// Reached only if an inspection blocks, for example on the mmap lock of a process whose file system hangs.
constexpr Duration kMaxPause = 500ms;
// When the state of a thread that has not stopped is first checked.
constexpr Duration kFirstCheckDelay = 150us;
// For a thread that is bound to stop, but gets no CPU or has blocked the signal.
constexpr Duration kStopTimeout = 5s;
constexpr Duration kSeizureTimeout = 15ms;
constexpr Duration kPollInterval = 5ms;

ThreadPool& get_tracers() {
  // There is one job for each round.
  static ThreadPool tracers({.burst_thread_count = SIZE_MAX, .max_thread_count = SIZE_MAX});
  return tracers;
}

}  // namespace

// One thread of a round. The methods are for its tracer.
class Tracee {
 public:
  explicit Tracee(StopRequest request) : request_(std::move(request)) {}

  bool is_waiting() const { return phase_ == Phase::kWaiting; }
  bool is_stopped() const { return phase_ == Phase::kStopped; }
  bool is_abandoned() const { return phase_ == Phase::kAbandoned; }
  TimePoint get_pause_deadline() const {
    return stop_time_ +
           (state == State::kInspecting ? kMaxPause : std::min(request_.max_idle_pause, kMaxPause));
  }

  void seize() {
    if (state == State::kWaiting) {
      error_code = seize_thread(request_.thread_id, request_.expected_context.has_value());
      if (error_code == 0) return;
      if (error_code == EINTR) return abandon();
    }
    phase_ = Phase::kDetached;
    state = State::kEnded;
  }

  // ptrace takes no pidfd, so both checks also show that the ID is still the pinned process's.
  void request_stop() {
    if (!is_waiting()) return;
    const Process& process = *request_.process;
    if (request_.timer) {
      if (!process.has_thread(request_.thread_id) || !request_.timer->arm(request_.signal_number))
        return abandon();
      if (!request_.expected_context) return;
    }
    if (!is_in_context(process, request_.thread_id, request_.expected_context))
      return request_.timer ? cancel_timer() : abandon();
    ptrace(PTRACE_INTERRUPT, request_.thread_id, nullptr, nullptr);
    stop_deadline_ = Clock::now() + kStopTimeout;
  }

  void poll_stop(TimePoint now) {
    // An abandoned thread stops for a signal of its own, and must not wait for the end of the round.
    if (!is_waiting() && !is_abandoned()) return;
    const pid_t thread_id = request_.thread_id;
    siginfo_t info{};
    // With WNOWAIT the kernel still delivers an intercepted signal if the tracer exits. The call fails if
    // execve has given the thread another ID.
    const bool has_failed =
        waitid(P_PID, thread_id, &info, WSTOPPED | WEXITED | WNOWAIT | WNOHANG | __WALL) != 0;
    if (!has_failed && info.si_pid == 0) return;
    const auto registers =
        !has_failed && info.si_code == CLD_TRAPPED ? arch::read_user_registers(thread_id) : std::nullopt;
    if (!registers) return abandon();
    const int event = info.si_status / 256;
    const int signal_number = info.si_status % 256;
    const bool is_group_stop = event == PTRACE_EVENT_STOP && signal_number != SIGTRAP;
    if (request_.timer && !is_group_stop && signal_number != request_.signal_number) {
      if (request_.timer->cancel()) {
        thread.timer = std::move(request_.timer);
      } else if (event == 0 ||
                 request_.timer->can_sample()) {  // A detach would leave the timer's signal pending.
        ptrace(PTRACE_CONT, thread_id, nullptr, intptr_t{event == 0 ? signal_number : 0});
        return cancel_timer();
      }
    }
    phase_ = Phase::kStopped;
    stop_time_ = now;
    thread.registers = *registers;
    if (request_.needs_vector_registers) thread.vector_registers = arch::read_vector_registers(thread_id);
    record_trace_stop(*request_.process, thread_id, is_group_stop);
    intercepted_signal_ = event == 0 ? signal_number : 0;
    // The timer's signal is suppressed, because the thread may have installed a handler since it was chosen.
    if (request_.timer && intercepted_signal_ == request_.signal_number &&
        ptrace(PTRACE_GETSIGINFO, thread_id, nullptr, &info) == 0 && request_.timer->has_sent(info)) {
      thread.was_in_user_mode = true;
      intercepted_signal_ = 0;
      waitid(P_PID, thread_id, &info, WSTOPPED | WNOHANG | __WALL);  // Suppresses it if the tracer dies.
      thread.timer = std::move(request_.timer);
    }
    request_.timer.reset();
    if (!is_group_stop) arch::restart_system_call(thread_id, *registers);
    change_state(State::kWaiting, State::kStopped);
  }

  // Gives up on a thread that has gone to sleep: waking it is what the timer avoids.
  void check_progress() {
    if (!is_waiting()) return;
    const auto status = read_thread_status(*request_.process, request_.thread_id);
    if (!status || status->has_exited()) return abandon();
    const uint64_t signal = request_.timer ? get_signal_bit(request_.signal_number) : 0;
    // The thread has blocked the signal since it was chosen, and stops as soon as it unblocks it.
    if ((status->pending_signals & signal) != 0 || status->state == 't') return;
    if (stop_deadline_ == kNever) {
      if (status->state != 'R' || (status->blocked_signals & signal) != 0) cancel_timer();
    } else if (status->state != 'R') {
      abandon();
    } else if (request_.timer) {  // The thread is about to stop, unless it has accepted the signal.
      stop_deadline_ = std::min(stop_deadline_, Clock::now() + kMaxPause);
    }
  }

  void abandon_if_unneeded(bool is_round_ending, TimePoint now) {
    if (is_waiting() && stop_deadline_ == kNever && (is_round_ending || state == State::kEnding))
      cancel_timer();
    if (is_waiting() && now >= stop_deadline_) abandon();
  }

  void detach_if_due(TimePoint now) {
    if (!is_stopped() || (state != State::kEnding && now < get_pause_deadline())) return;
    state = State::kEnding;
    // Fails if SIGKILL has ended the stop.
    if (ptrace(PTRACE_DETACH, request_.thread_id, nullptr, intptr_t{intercepted_signal_}) != 0)
      return abandon();
    phase_ = Phase::kDetached;
    state = State::kEnded;
  }

  // For any thread. An execve waits until the tracer has collected the threads that it killed, and a seizure
  // waits for the execve. Any thread of the tracer's process can collect them.
  void reap_if_exited() const {
    if (request_.thread_id == request_.process->get_pid()) return;
    siginfo_t info{};
    constexpr int kFlags = WEXITED | WNOHANG | __WALL;
    // A tracer is told of stops even without WSTOPPED, and must not consume them.
    if (waitid(P_PID, request_.thread_id, &info, kFlags | WNOWAIT) == 0 && info.si_pid != 0 &&
        info.si_code != CLD_TRAPPED)
      waitid(P_PID, request_.thread_id, &info, kFlags);
  }

  // For any thread.
  bool change_state(State previous, State next) { return state.compare_exchange_strong(previous, next); }
  // For any thread. Returns the previous state.
  State request_release() {
    State previous = state;
    while (previous < State::kEnding && !state.compare_exchange_weak(previous, State::kEnding)) {
    }
    return previous;
  }

  std::atomic<State> state = State::kWaiting;
  StoppedThread thread;  // Written before kStopped.
  int error_code = 0;    // Written before kEnded.

 private:
  enum class Phase : uint8_t { kWaiting, kStopped, kDetached, kAbandoned };

  void cancel_timer() {
    if (request_.timer->cancel()) return abandon();
    stop_deadline_ = std::min(stop_deadline_,
                              Clock::now() + (request_.timer->can_sample() ? kStopTimeout : kPollInterval));
  }

  // PTRACE_DETACH needs a stop, but the exit of the tracer detaches in any state, and wakes no sleeping
  // thread.
  void abandon() {
    request_.timer.reset();
    phase_ = Phase::kAbandoned;
    state = State::kEnding;
  }

  StopRequest request_;
  Phase phase_ = Phase::kWaiting;
  // Set once a stop is pending. It is awaited, to repair an interrupted system call or suppress the timer's
  // signal.
  TimePoint stop_deadline_ = kNever;
  TimePoint stop_time_;
  int intercepted_signal_ = 0;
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

  // Starts the tracer, or helps one that is overdue.
  void advance() {
    if (has_seized_all_) return;
    const TimePoint now = Clock::now();
    std::unique_lock lock(mutex_);
    const TimePoint start_time = start_time_;
    if (start_time != kNever && now - start_time < kPollInterval) return;
    start_time_ = now;
    lock.unlock();
    if (start_time == kNever)
      return get_tracers().submit_job([self = shared_from_this()] { self->run_tracer(); });
    get_tracers().retry_thread_creation();
    for (const Tracee& tracee : tracees_) tracee.reap_if_exited();
    if (seizure_time_.load() < now - kSeizureTimeout) abort_seizure(tracer_id_);
  }

  // Requires that the round has started.
  bool has_held_thread() const {
    return std::ranges::any_of(tracees_, [](const Tracee& tracee) {
      const State state = tracee.state;
      return state == State::kStopped || state == State::kInspecting;
    });
  }

  bool is_tracer_exiting() const { return is_tracer_exiting_; }
  bool has_tracer_exited() const { return is_tracer_exiting() && tgkill(getpid(), tracer_id_, 0) != 0; }

  EventCount releases;

 private:
  size_t count_tracees(bool (Tracee::*is_selected)() const) const {
    return std::ranges::count_if(tracees_, is_selected);
  }

  void run_tracer() {
    [[maybe_unused]] thread_local const int name_result = prctl(PR_SET_NAME, kTracerThreadName);
    thread_local const pid_t thread_id = gettid();
    tracer_id_ = thread_id;
    // No thread is stopped yet while a seizure waits for an execve.
    for (Tracee& tracee : tracees_) {
      seizure_time_ = Clock::now();
      tracee.seize();
    }
    has_seized_all_ = true;
    for (Tracee& tracee : tracees_) tracee.request_stop();
    serve_tracees();
    if (count_tracees(&Tracee::is_abandoned) > 0) {
      ThreadPool::retire_current_thread();
      is_tracer_exiting_ = true;
    }
    end_polling_rounds();
  }

  void serve_tracees() {
    const TimePoint start_time = Clock::now();
    TimePoint check_time = start_time + kFirstCheckDelay;
    for (size_t reported_count = tracees_.size();;) {
      const uint32_t release_count = releases.get_count();
      const TimePoint now = Clock::now();
      const Duration waiting_time = now - start_time;
      const bool is_check_due = now >= check_time;
      if (is_check_due) check_time = now + std::clamp<Duration>(waiting_time / 2, kFirstCheckDelay, 1ms);
      for (Tracee& tracee : tracees_) {
        tracee.poll_stop(now);
        if (is_check_due) tracee.check_progress();
        tracee.detach_if_due(now);
      }
      // An abandoned thread stays seized until the tracer exits, and a signal that it ignores would wake it.
      const bool is_ending = count_tracees(&Tracee::is_abandoned) > 0;
      TimePoint wakeup = kNever;
      for (Tracee& tracee : tracees_) {
        tracee.abandon_if_unneeded(is_ending && is_check_due, now);
        if (tracee.is_stopped()) wakeup = now + kPollInterval;
      }
      const size_t waiting_count = count_tracees(&Tracee::is_waiting);
      if (waiting_count == 0 && wakeup == kNever) return;
      if ((waiting_count == 0 || is_check_due) &&
          std::exchange(reported_count, waiting_count) != waiting_count)
        end_polling_rounds();
      // A thread may be waiting for the tracer's CPU, so the wait is a sleep.
      if (waiting_count > 0)
        wakeup = std::min(wakeup, Clock::now() + std::clamp<Duration>(waiting_time / 2, 20us, 500us));
      releases.wait_for_event(release_count, wakeup);
    }
  }

  std::mutex mutex_;  // Guards `start_time_`, and `tracees_` until then.
  std::deque<Tracee> tracees_;
  TimePoint start_time_ = kNever;  // Also set when an overdue tracer is helped.
  std::atomic<bool> has_seized_all_ = false;
  std::atomic<TimePoint> seizure_time_ = kNever;  // The start of the latest seizure.
  std::atomic<pid_t> tracer_id_ = 0;
  std::atomic<bool> is_tracer_exiting_ = false;
};

ThreadStop::ThreadStop(StopRequest request) : tracee_(TraceRound::add_request(std::move(request), round_)) {}

State ThreadStop::poll_state() {
  round_->advance();
  if (tracee_.state == State::kEnding && round_->has_tracer_exited()) tracee_.state = State::kEnded;
  return tracee_.state;
}

TimePoint ThreadStop::get_next_poll_time() const {
  return Clock::now() + (round_->is_tracer_exiting() ? 30us : kPollInterval);
}

StoppedThread* ThreadStop::begin_inspection() {
  return tracee_.change_state(State::kStopped, State::kInspecting) ? &tracee_.thread : nullptr;
}

bool ThreadStop::end_inspection() { return tracee_.change_state(State::kInspecting, State::kStopped); }

void ThreadStop::release() {
  if (tracee_.request_release() < State::kEnding) round_->releases.add_event();
}

ThreadStop::~ThreadStop() {
  if (tracee_.request_release() == State::kWaiting || !round_->has_held_thread())
    round_->releases.add_event();
}

int ThreadStop::get_error_code() const { return tracee_.error_code; }

}  // namespace tgfs::process
