#include "provider/process/capture/tracer.h"

#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <deque>

#include "base/common/thread_pool.h"
#include "provider/process/polling.h"
#include "provider/process/stop_state.h"

namespace tgfs::process {
namespace {

using namespace std::chrono_literals;

// How long stopped threads wait for the others, and how often the state of those is checked.
constexpr Duration kCollectionTime = 150us;
// Reached only if an inspection blocks, for example on the mmap lock of a process whose file system hangs.
// The second applies to the thread that is being inspected.
constexpr Duration kMaxJointPause = 20ms;
constexpr Duration kMaxPause = 500ms;
// For a thread that gets no CPU, or stays in the kernel.
constexpr Duration kStopTimeout = 5s;
constexpr Duration kReapingInterval = 5ms;

// One seized thread. All calls come from its tracer.
class Tracee {
 public:
  enum class State : uint8_t { kWaiting, kStopped, kDetached, kAbandoned };

  explicit Tracee(TraceTarget& target) : target_(&target) {}

  State get_state() const { return state_; }
  bool has_pending_interrupt() const { return state_ == State::kWaiting && !is_armed_; }

  void seize() {
    target_->error_code = seize_thread(target_->thread_id, target_->trigger.expected_context.has_value());
    if (target_->error_code != 0) {
      state_ = State::kDetached;
    } else if (!target_->process->has_thread(target_->thread_id)) {
      state_ = State::kAbandoned;  // ptrace takes no pidfd, and the ID is no longer the pinned process's.
    }
  }

  void request_stop() {
    if (state_ != State::kWaiting) return;
    const StopTrigger& trigger = target_->trigger;
    if (trigger.timer) {
      is_armed_ = trigger.timer->arm(trigger.signal_number);
      if (!is_armed_) state_ = State::kAbandoned;
    } else if (read_blocked_context(*target_->process, target_->thread_id) == trigger.expected_context) {
      interrupt();
    } else {
      state_ = State::kAbandoned;
    }
  }

  void poll_stop() {
    if (state_ != State::kWaiting) return;
    siginfo_t info{};
    // With WNOWAIT the kernel still delivers an intercepted signal if the tracer exits. The call fails if
    // execve has given the thread another ID.
    const bool has_failed =
        waitid(P_PID, target_->thread_id, &info, WSTOPPED | WEXITED | WNOWAIT | WNOHANG | __WALL) != 0;
    if (!has_failed && info.si_pid == 0) return;
    disarm();
    const auto registers = !has_failed && info.si_code == CLD_TRAPPED
                               ? arch::read_user_registers(target_->thread_id)
                               : std::nullopt;
    if (!registers) return abandon();
    state_ = State::kStopped;
    target_->registers = *registers;
    if (target_->needs_vector_registers)
      target_->vector_registers = arch::read_vector_registers(target_->thread_id);
    const int event = info.si_status / 256;
    const int signal_number = info.si_status % 256;
    is_group_stop_ = event == PTRACE_EVENT_STOP && signal_number != SIGTRAP;
    record_trace_stop(target_->thread_id, is_group_stop_);
    // The thread ignores the timer's signal, so it is passed on like any other.
    intercepted_signal_ = event == 0 ? signal_number : 0;
    if (!is_group_stop_) arch::restart_system_call(target_->thread_id, *registers);
  }

  // Gives up on a thread that has gone to sleep: waking it is what the timer avoids.
  void check_progress() {
    if (state_ != State::kWaiting) return;
    const auto status = read_thread_status(*target_->process, target_->thread_id);
    if (status && status->state == 't') return;
    if (!status || status->state != 'R') abandon();
  }

  void detach(bool was_inspected) {
    // Fails if SIGKILL has ended the stop.
    const bool is_detached =
        ptrace(PTRACE_DETACH, target_->thread_id, nullptr, intptr_t{intercepted_signal_}) == 0;
    state_ = is_detached ? State::kDetached : State::kAbandoned;
    target_->was_inspected = was_inspected && is_detached;
  }

  // The thread has the state R until it has reentered its group stop.
  void wait_for_group_stop() const {
    if (!is_group_stop_) return;
    wait_until(1s, [&] {
      const auto status = read_thread_status(*target_->process, target_->thread_id);
      return !status || status->state != 'R';
    });
  }

  // PTRACE_DETACH needs a stop, but the exit of the tracer detaches in any state, and wakes no sleeping
  // thread.
  void abandon() {
    disarm();
    state_ = State::kAbandoned;
  }

 private:
  void interrupt() { ptrace(PTRACE_INTERRUPT, target_->thread_id, nullptr, nullptr); }
  void disarm() {
    if (std::exchange(is_armed_, false)) target_->trigger.timer->disarm();
  }

  TraceTarget* target_;
  State state_ = State::kWaiting;
  bool is_armed_ = false;
  bool is_group_stop_ = false;
  int intercepted_signal_ = 0;
};

// The state that the tracer and the inspecting thread share.
class TraceRound {
 public:
  explicit TraceRound(std::span<TraceTarget> targets) : targets_(targets) {}

  void run_tracer() {
    std::vector<Tracee> tracees(targets_.begin(), targets_.end());
    // No thread is stopped yet while a seizure waits for an execve.
    for (Tracee& tracee : tracees) tracee.seize();
    for (Tracee& tracee : tracees) tracee.request_stop();
    const TimePoint deadline = Clock::now() + kStopTimeout;
    do {
      collect_stops(tracees);
    } while (inspect_and_detach(tracees) && should_keep_waiting(tracees) && Clock::now() < deadline);
    bool must_exit = false;
    for (Tracee& tracee : tracees) {
      if (tracee.get_state() == Tracee::State::kDetached) continue;
      tracee.abandon();
      must_exit = true;
    }
    if (must_exit) ThreadPool::retire_current_thread();
    std::unique_lock lock(mutex_);
    finished_tracees_ = std::move(tracees);
    if (must_exit) exiting_thread_id_ = gettid();
    notify_other_thread(lock);
  }

  void run_inspector(ThreadPool& tracers, const std::function<void(size_t)>& inspect_thread) {
    std::unique_lock lock(mutex_);
    while (!finished_tracees_) {
      if (stopped_indexes_.empty()) {
        if (changed_.wait_for(lock, kReapingInterval) == std::cv_status::timeout) {
          tracers.retry_thread_creation();
          reap_exited_threads();
        }
        continue;
      }
      const size_t index = stopped_indexes_.front();
      lock.unlock();
      inspect_thread(index);
      lock.lock();
      stopped_indexes_.pop_front();
      if (stopped_indexes_.empty()) notify_other_thread(lock);
    }
    // The tracer takes the mutex once more, and its abandoned threads stay seized until it has exited. It
    // writes no member after `finished_tracees_`.
    lock.unlock();
    if (exiting_thread_id_ != 0)
      wait_until(1s, [this] { return tgkill(getpid(), exiting_thread_id_, 0) != 0; });
    for (const Tracee& tracee : *finished_tracees_) tracee.wait_for_group_stop();
  }

 private:
  // The woken thread often preempts this one, and must not find the mutex locked.
  void notify_other_thread(std::unique_lock<std::mutex>& lock) {
    lock.unlock();
    changed_.notify_all();
    lock.lock();
  }

  static bool has_state(const std::vector<Tracee>& tracees, Tracee::State state) {
    return std::ranges::count(tracees, state, &Tracee::get_state) > 0;
  }

  // An abandoned thread stays seized until the tracer exits, and a signal would stop it meanwhile. So the
  // round ends early, unless an interrupt is pending, whose effect on a system call must be repaired.
  static bool should_keep_waiting(const std::vector<Tracee>& tracees) {
    if (!has_state(tracees, Tracee::State::kAbandoned)) return has_state(tracees, Tracee::State::kWaiting);
    return std::ranges::any_of(tracees, &Tracee::has_pending_interrupt);
  }

  void collect_stops(std::vector<Tracee>& tracees) {
    // A target may be waiting for this thread's CPU, so the wait is a sleep.
    const bool has_all = wait_until(collection_time_, [&] {
      for (Tracee& tracee : tracees) tracee.poll_stop();
      return !has_state(tracees, Tracee::State::kWaiting);
    });
    if (has_all || has_state(tracees, Tracee::State::kStopped)) return;
    for (Tracee& tracee : tracees) tracee.check_progress();
    collection_time_ = std::min<Duration>(collection_time_ * 3 / 2, 1ms);
  }

  // Returns false if the inspection is overdue.
  bool inspect_and_detach(std::vector<Tracee>& tracees) {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < tracees.size(); ++index) {
      if (tracees[index].get_state() == Tracee::State::kStopped) indexes.push_back(index);
    }
    if (indexes.empty()) return true;
    std::unique_lock lock(mutex_);
    stopped_indexes_.assign(indexes.begin(), indexes.end());
    notify_other_thread(lock);
    const auto is_finished = [this] { return stopped_indexes_.empty(); };
    changed_.wait_for(lock, kMaxJointPause, is_finished);
    const size_t inspected_count = indexes.size() - stopped_indexes_.size();
    stopped_indexes_.resize(std::min<size_t>(stopped_indexes_.size(), 1));
    lock.unlock();
    for (size_t position = 0; position < indexes.size(); ++position) {
      if (position != inspected_count) tracees[indexes[position]].detach(position < inspected_count);
    }
    if (inspected_count == indexes.size()) return true;
    lock.lock();
    const bool is_inspected = changed_.wait_for(lock, kMaxPause, is_finished);
    lock.unlock();
    tracees[indexes[inspected_count]].detach(is_inspected);
    return is_inspected;
  }

  // An execve waits until the tracer has collected the threads that it killed, and a seizure waits for the
  // execve. Any thread of the tracer's process can collect them.
  void reap_exited_threads() const {
    for (const TraceTarget& target : targets_) {
      if (target.thread_id == target.process->get_pid()) continue;
      siginfo_t info{};
      constexpr int kFlags = WEXITED | WNOHANG | __WALL;
      // A tracer is told of stops even without WSTOPPED, and must not consume them.
      if (waitid(P_PID, target.thread_id, &info, kFlags | WNOWAIT) == 0 && info.si_pid != 0 &&
          info.si_code != CLD_TRAPPED)
        waitid(P_PID, target.thread_id, &info, kFlags);
    }
  }

  const std::span<TraceTarget> targets_;
  Duration collection_time_ = kCollectionTime;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<size_t> stopped_indexes_;  // The first is being inspected, and the others wait for that.
  std::optional<std::vector<Tracee>> finished_tracees_;
  pid_t exiting_thread_id_ = 0;
};

}  // namespace

void run_with_threads_stopped(std::span<TraceTarget> targets,
                              const std::function<void(size_t)>& inspect_thread) {
  // There is one job for each calling thread at most.
  static ThreadPool tracers({.burst_thread_count = SIZE_MAX, .max_thread_count = SIZE_MAX});
  const auto round = std::make_shared<TraceRound>(targets);
  tracers.submit_job([round] {
    thread_local const bool is_prepared =
        prctl(PR_SET_NAME, kTracerThreadName) == 0 && prctl(PR_SET_TIMERSLACK, 1000) == 0;
    std::ignore = is_prepared;
    round->run_tracer();
  });
  round->run_inspector(tracers, inspect_thread);
}

}  // namespace tgfs::process
