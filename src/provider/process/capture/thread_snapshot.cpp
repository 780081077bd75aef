#include "provider/process/capture/thread_snapshot.h"

#include <sys/syscall.h>

#include <thread>

#include "provider/arch/system_calls.h"
#include "provider/process/capture/trace_refusal.h"
#include "provider/process/capture/tracer.h"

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
constexpr Duration kMaxRetryDelay = 200us;
// Each further thread lengthens the pause of the others by about 30 us.
constexpr size_t kMaxStoppedThreadCount = 32;

StopTriggerCache& get_trigger_cache() {
  static auto* const cache = new StopTriggerCache();  // Blocked threads may outlive static destructors.
  return *cache;
}

bool can_stop_sleeping_thread(char state, const BlockedContext& context) {
  return state == 'T' || (state == 'S' && context.system_call &&
                          arch::is_exactly_resumable(*context.system_call, context.registers));
}

bool is_tgfs_tracer(pid_t thread_id) {
  // A tracer that has just exited has no name.
  const auto name = read_file(fmt::format("/proc/{}/comm", thread_id));
  return !name || trim_text(*name) == kTracerThreadName;
}

void copy_thread_memory(SnapshotTask& task) {
  if (task.stack) task.stack->copy_stack(task.snapshot.registers[unwind::kStackPointer].value_or(0));
  if (task.hook != nullptr && *task.hook) (*task.hook)(task.snapshot);
}

// One attempt at each unfinished task.
class SnapshotRound {
 public:
  explicit SnapshotRound(Duration waiting_time) : waiting_time_(waiting_time) {}

  // Returns the tasks that need another attempt.
  std::vector<SnapshotTask*> run_tasks(std::span<SnapshotTask* const> tasks) && {
    for (SnapshotTask* task : tasks) {
      task->status = start_task(*task);
      if (targets_.size() == kMaxStoppedThreadCount) stop_targets();
    }
    stop_targets();
    return std::move(unfinished_tasks_);
  }

 private:
  Status start_task(SnapshotTask& task) {
    const Process& process = *task.process;
    const auto status = read_thread_status(process, task.thread_id);
    if (!status) return forward_error(status);
    if (status->has_exited()) return make_error(ESRCH, "the main thread exited (zombie)");
    task.state = status->state;
    if (status->tracer_id != 0) {
      if (is_tgfs_tracer(status->tracer_id)) return retry_task(task);
      return refuse_task(task, {EPERM, "the thread has a tracer"});
    }
    const bool has_slept =
        std::exchange(task.sleep_count, status->sleep_count).value_or(status->sleep_count) !=
        status->sleep_count;
    const bool wakes_often = has_slept && waiting_time_ >= kSingleSleepTimeout;
    const Duration polling_time = wakes_often ? kSleepPollingTime : Duration();
    const auto context = status->state == 'R' && !wakes_often
                             ? std::nullopt
                             : read_blocked_context(process, task.thread_id, polling_time);
    if (context) {
      if (context->system_call == SYS_rt_sigtimedwait)
        get_trigger_cache().record_signal_wait(process, task.thread_id);
      if (Status checked = check_not_waiting_for_mount(process, context); !checked) return checked;
      if (!task.needs_all_registers || !can_stop_sleeping_thread(status->state, *context))
        return copy_sleeping_thread(task, *status, *context, polling_time);
    } else if (status->state != 'R') {
      const auto text = process.read_thread_file(task.thread_id, "syscall");
      return text ? retry_task(task) : refuse_task(task, text.error());
    }
    // Two node servers that stopped each other's tracing threads would deadlock.
    if ((status->has_tgfs_name || process.get_pid() == getpid()) && process.is_tgfs_daemon()) {
      return context ? copy_sleeping_thread(task, *status, *context, polling_time)
                     : refuse_task(task, {EBUSY, "the process is a tgfs daemon, which is never stopped"});
    }
    auto trigger = context ? StopTrigger{.expected_context = context}
                           : get_trigger_cache().choose_trigger(process, task.thread_id, *status,
                                                                std::exchange(task.was_running, true));
    if (!trigger) return retry_task(task);
    targets_.push_back({&process, task.thread_id, std::move(*trigger), task.needs_vector_registers});
    target_tasks_.push_back(&task);
    return {};
  }

  // A `polling_time` is given for a thread that wakes too often.
  Status copy_sleeping_thread(SnapshotTask& task, const ThreadStatus& status, const BlockedContext& context,
                              Duration polling_time) {
    const auto is_in_same_call = [&] {
      return read_blocked_context(*task.process, task.thread_id, polling_time) == context;
    };
    task.snapshot = {task.thread_id, context.registers, std::nullopt, context};
    task.user_registers.reset();
    copy_thread_memory(task);
    // Reading the context waits until the thread is off its CPU, so any run since has changed the status.
    if (!is_in_same_call()) return retry_task(task);
    if (status.state != 'R' && read_thread_status(*task.process, task.thread_id) == status) return {};
    const bool is_stable =
        polling_time > Duration() && (!task.stack || task.stack->is_unchanged()) && is_in_same_call();
    return is_stable ? Status() : retry_task(task);
  }

  void stop_targets() {
    if (targets_.empty()) return;
    run_with_threads_stopped(targets_, [this](size_t index) {
      TraceTarget& target = targets_[index];
      SnapshotTask& task = *target_tasks_[index];
      task.user_registers = target.registers;
      task.snapshot = {task.thread_id, arch::convert_registers(target.registers),
                       target.registers.thread_pointer, target.trigger.expected_context,
                       std::move(target.vector_registers)};
      copy_thread_memory(task);
    });
    for (size_t index = 0; index < targets_.size(); ++index) {
      const TraceTarget& target = targets_[index];
      SnapshotTask& task = *target_tasks_[index];
      if (!target.trigger.expected_context)
        get_trigger_cache().record_outcome(*task.process, task.thread_id, target.was_inspected);
      if (!target.was_inspected) task.status = handle_missed_stop(task, target.error_code);
    }
    targets_.clear();
    target_tasks_.clear();
  }

  Status handle_missed_stop(SnapshotTask& task, int error_code) {
    if (error_code == 0 || error_code == ESRCH) return retry_task(task);
    // EPERM may come from a concurrent read whose tracer has already detached, so only a series of refusals
    // counts.
    if (++task.refusal_count < kMaxRefusalCount) return retry_task(task);
    return refuse_task(task, {error_code, fmt::format("PTRACE_SEIZE: {}", get_error_name(error_code))});
  }

  Status refuse_task(SnapshotTask& task, const Error& error) {
    if (waiting_time_ < kRefusalTimeout && error.code != EACCES) return retry_task(task);
    return tl::unexpected(explain_trace_error(*task.process, task.thread_id, error));
  }

  Status retry_task(SnapshotTask& task) {
    if (waiting_time_ >= kSnapshotTimeout) {
      return make_error(EBUSY, "thread {} neither ran its own code nor stayed asleep within {}",
                        task.thread_id, format_duration(kSnapshotTimeout));
    }
    unfinished_tasks_.push_back(&task);
    return {};
  }

  const Duration waiting_time_;
  std::vector<TraceTarget> targets_;
  std::vector<SnapshotTask*> target_tasks_;
  std::vector<SnapshotTask*> unfinished_tasks_;
};

}  // namespace

bool SnapshotTask::can_get_all_registers() const {
  return !user_registers && snapshot.blocked_context &&
         can_stop_sleeping_thread(state, *snapshot.blocked_context);
}

void take_snapshots(std::span<SnapshotTask* const> tasks) {
  const TimePoint start_time = Clock::now();
  std::vector<SnapshotTask*> unfinished = SnapshotRound({}).run_tasks(tasks);
  while (!unfinished.empty()) {
    const Duration waiting_time = Clock::now() - start_time;
    std::this_thread::sleep_for(waiting_time < kRefusalTimeout ? std::min(waiting_time / 8, kMaxRetryDelay)
                                                               : 1ms);
    unfinished = SnapshotRound(waiting_time).run_tasks(unfinished);
  }
}

}  // namespace tgfs::process
