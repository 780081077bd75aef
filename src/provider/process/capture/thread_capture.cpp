#include "provider/process/capture/thread_capture.h"

#include <algorithm>

#include "base/common/stack_formats.h"

namespace tgfs::process {
namespace {

// A stack that exceeds its first copy takes another snapshot, and more if it keeps changing its extent.
constexpr int kMaxSnapshotCount = 8;
constexpr int kMaxSampleCount = 3;
constexpr int kMaxCodeChangeCount = 256;
// Until then, a thread that sleeps often is not stopped: one sleep or the loader's data may give the proof.
constexpr int kMaxCodeChangeCountWithoutStop = 16;
constexpr int kMaxPauseCount = 1000;
// Until then, the attempts that a thread's wake-up has ended do not count toward that limit: brief sleeps end
// most.
constexpr Duration kWakeupRetryTime = std::chrono::seconds(4);
// Of an attempt to pause several threads. It grows with their delay, as on saturated cores.
constexpr Duration kMinAttemptTimeout = std::chrono::milliseconds(100);
// A sleeping thread that has ended this many attempts is stopped when it next runs.
constexpr int kMaxWakeupCount = 2;
// Threads that run only for microseconds are rarely found running, and never all at once. After this time, a
// process with such a thread has all threads interrupted that have run, also in a restartable sleep.
constexpr Duration kAwaitedWakeupTime = std::chrono::milliseconds(100);
constexpr size_t kMaxConcurrentTracerCount = 32;
// Bounds the memory of the copies.
constexpr size_t kMaxConcurrentThreadCount = 64;

Status ignore_exit(const Status& status) {
  return status || status.error().code == ESRCH ? Status() : status;
}

// One thread of `run_while_paused`.
class PausedThread {
 public:
  PausedThread(CaptureTarget& target, pid_t thread_id)
      : taker(target, thread_id, {}), process_(*target.process), thread_id_(thread_id) {}

  // Whether the thread has gone to sleep several times. Linux counts a stop as a sleep.
  bool keeps_waking() const {
    return read_status().sleep_count >= first_status_.sleep_count + stop_count + kMaxWakeupCount;
  }
  bool has_run() const {
    const ThreadStatus status = read_status();
    return status.state == 'R' || status.sleep_count != first_status_.sleep_count;
  }

  SnapshotTaker taker;
  uint64_t stop_count = 0;
  bool was_left_asleep = false;  // In its last snapshot, despite `interrupts_sleep`.
  int wakeup_count = 0;          // Of the checks in which it was the first thread to be found awake.

 private:
  ThreadStatus read_status() const {
    return read_thread_status(process_, thread_id_).value_or(ThreadStatus());
  }

  const Process& process_;
  const pid_t thread_id_;
  const ThreadStatus first_status_ = read_status();
};

// Returns whether another snapshot can give a better stack than `stack`, and sets its options.
bool plan_better_snapshot(SnapshotTaker& taker, const StackCopy& copy, const unwind::Stack& stack) {
  const auto has_inferred_callers = [&] {
    return std::ranges::count(stack.frames, kInferredCallersFrame, &unwind::Frame::text) > 0;
  };
  taker.options.needs_stop |= taker.is_sample() && copy.has_missed();
  // The memory of a thread that has not run since is that of the snapshot. A later one would favor small
  // stacks.
  if (copy.has_missed() && !taker.is_still_paused()) return true;
  if (taker.is_sample()) return copy.has_missed_red_zone() && (!stack.is_complete || has_inferred_callers());
  // A stop of a thread that is already stopped costs it nothing, and proves the callers.
  const bool lacks_registers =
      !stack.is_complete || stack.has_inferred_link_register || has_inferred_callers();
  return lacks_registers && !taker.user_registers && taker.thread.state == 'T' &&
         !std::exchange(taker.options.traces_stopped_thread, true);
}

// A process that keeps faulting is unwound during a stop. The timer may never stop a thread that sleeps
// often, which shows in a change from the previous `sleep_count`.
void plan_stop(SnapshotTaker& taker, const Process& process, std::optional<uint64_t>& sleep_count,
               int code_change_count) {
  const auto thread = read_thread_status(process, taker.snapshot.thread_id).value_or(ThreadStatus());
  const bool has_slept = std::exchange(sleep_count, thread.sleep_count) != thread.sleep_count;
  taker.options.awaits_wakeup = has_slept && code_change_count >= kMaxCodeChangeCountWithoutStop;
  if (taker.is_sample()) taker.options.needs_stop = !has_slept || taker.options.awaits_wakeup;
}

StepTask<Status> capture_thread(AddressSpace& address_space, size_t index, SnapshotTaker& taker,
                                StackCopy& copy, const ThreadVisitor& visit) {
  ThreadRecord& record = *taker.record;
  taker.options.needs_stop |= record.exceeded_sample_size != 0;
  std::optional<uint64_t> sleep_count;
  for (int snapshot_count = 1, code_change_count = 0; code_change_count < kMaxCodeChangeCount;) {
    auto task = taker.take_snapshot();
    while (const NextStep time = task.advance()) co_yield *time;
    Status status = task.take_result();
    if (!status) co_return status;
    const size_t copied_size = copy.count_bytes();
    if (snapshot_count == kMaxSnapshotCount) copy.freeze();
    MemoryReservation frame_memory(get_process_budget());
    const auto reserve_bytes = [&](size_t size) { return (status = frame_memory.reserve(size)).has_value(); };
    auto stack = address_space.unwind_snapshot(taker.snapshot.registers, copy,
                                               {taker.options.keeps_registers, std::ref(reserve_bytes)},
                                               taker.attempt_time, [&] { return taker.is_still_paused(); });
    if (status) status = copy.get_status();
    if (!status) co_return status;
    // The check costs a system call, and a snapshot from another address space does not unwind to its end.
    if ((!stack || !stack->is_complete) && address_space.get_memory().is_released())
      co_return make_exited_error();
    if (!stack) {
      plan_stop(taker, *address_space.get_target().process, sleep_count, ++code_change_count);
      continue;
    }
    if (taker.is_sample() && copy.has_missed())
      record.exceeded_sample_size = std::max<size_t>(copied_size, 1);
    if (snapshot_count < kMaxSnapshotCount && plan_better_snapshot(taker, copy, *stack)) {
      taker.options.needs_stop |= snapshot_count++ >= kMaxSampleCount && taker.is_sample();
      continue;
    }
    record.stack_end = copy.get_read_end();
    if (record.stack_end - taker.snapshot.registers[unwind::kStackPointer].value_or(0) <
        record.exceeded_sample_size)
      record.exceeded_sample_size = 0;
    CapturedThread thread{index, taker.snapshot, std::move(*stack)};
    const Result<bool> is_accepted = visit(thread);
    if (is_accepted != false) co_return is_accepted ? Status() : forward_error(is_accepted);
  }
  co_return make_error(EAGAIN, "the process may have replaced a library during each of {} snapshots",
                       kMaxCodeChangeCount);
}

}  // namespace

Result<std::vector<IndexedThread>> select_threads(CaptureTarget& target, ThreadSelection selection,
                                                  std::optional<pid_t> thread_id) {
  if (selection == ThreadSelection::kMain || thread_id)
    return std::vector<IndexedThread>{{0, thread_id.value_or(target.process->get_pid())}};
  return target.list_threads().map([](const std::vector<pid_t>& thread_ids) {
    std::vector<IndexedThread> threads;
    for (const pid_t id : thread_ids) threads.push_back({threads.size(), id});
    return threads;
  });
}

StepTask<Status> visit_threads(AddressSpace& address_space, std::vector<IndexedThread> threads,
                               const SnapshotHook& hook, CaptureOptions options, ThreadVisitor visit) {
  CaptureTarget& target = address_space.get_target();
  size_t visited_count = 0;
  const auto visit_thread = [&](size_t index) -> StepTask<Status> {
    StackCopy copy(address_space.get_memory());
    SnapshotTaker taker(target, threads[index].id, options, &copy, &hook);
    auto task = capture_thread(address_space, threads[index].index, taker, copy, visit);
    while (const NextStep time = task.advance()) co_yield *time;
    const Status status = task.take_result().map([&] { ++visited_count; });
    if (status && options.defers_release && !taker.snapshot.blocked_context) co_return status;
    while (const NextStep time = taker.advance_release()) co_yield *time;
    co_return ignore_exit(status);
  };
  auto task = run_concurrently(threads.size(), kMaxConcurrentThreadCount, std::ref(visit_thread));
  while (const NextStep time = task.advance()) co_yield *time;
  const Status status = task.take_result();
  co_return status&& visited_count == 0 ? make_exited_error() : status;
}

CaptureResult capture_threads(AddressSpace& address_space, ThreadSelection selection,
                              const SnapshotHook& hook, const CaptureOptions& options,
                              const ThreadVisitor& is_acceptable) {
  std::vector<CapturedThread> threads;
  const auto add_thread = [&](CapturedThread& thread) {
    Result<bool> is_accepted = is_acceptable ? is_acceptable(thread) : true;
    if (is_accepted == true) threads.push_back(std::move(thread));
    return is_accepted;
  };
  auto selected = select_threads(address_space.get_target(), selection, options.thread_id);
  if (!selected) return forward_error(selected);
  return visit_threads(address_space, std::move(*selected), hook, options, add_thread).take_result().map([&] {
    std::ranges::sort(threads, {}, &CapturedThread::index);
    return std::move(threads);
  });
}

Status run_while_paused(CaptureTarget& target, absl::FunctionRef<std::vector<pid_t>()> list_threads,
                        absl::FunctionRef<bool()> read, const ReadTimes& times) {
  const TimePoint deadline = times.deadline;
  std::map<pid_t, PausedThread> threads;  // Of all attempts, because threads may take turns.
  const auto add_threads = [&] {
    for (const pid_t id : list_threads()) threads.try_emplace(id, target, id);
    return threads.size();
  };
  const TimePoint retry_end_time = Clock::now() + kWakeupRetryTime;
  const TimePoint interruption_time = Clock::now() + kAwaitedWakeupTime;
  int pause_count = 0;
  for (int attempt = 0; attempt == 0 || Clock::now() < deadline; ++attempt) {
    const TimePoint now = Clock::now();
    if ((now < retry_end_time ? pause_count : attempt) >= kMaxPauseCount) break;
    const size_t count = add_threads();
    // One sleep of a single thread is long enough for a read.
    const bool can_interrupt_sleep = arch::kCanAlwaysCompleteCalls && count > 1;
    // A thread that keeps sleeping ends the round of a shared tracer again and again, and evades its timer.
    const bool has_timeout =
        count > 1 && (attempt == 0 ? count <= kMaxConcurrentTracerCount : can_interrupt_sleep);
    const TimePoint attempt_deadline =
        has_timeout ? std::min(deadline, now + std::max(kMinAttemptTimeout, now - interruption_time))
                    : deadline;
    const bool interrupts_threads =
        can_interrupt_sleep && now >= interruption_time &&
        std::ranges::any_of(threads, [](const auto& entry) { return entry.second.keeps_waking(); });
    // A thread that wakes often has its snapshot last and its check first.
    std::array<std::vector<PausedThread*>, 3> phases;
    for (auto& [id, thread] : threads) {
      const bool interrupts_sleep = interrupts_threads && thread.has_run();
      thread.taker.options = {.needs_stop = true,
                              .awaits_wakeup = thread.wakeup_count >= kMaxWakeupCount,
                              .interrupts_sleep = interrupts_sleep,
                              .avoids_timer = interrupts_sleep,
                              .has_concurrent_stops = attempt > 0 && count > 1,
                              .deadline = attempt_deadline};
      phases[interrupts_sleep && !thread.was_left_asleep ? 1 : (thread.wakeup_count > 0 ? 2 : 0)].push_back(
          &thread);
    }
    std::ranges::sort(phases[2], {}, &PausedThread::wakeup_count);
    std::vector<PausedThread*> paused;
    Status status;
    for (const auto& phase : phases) {
      const auto pause_thread = [&](size_t index) -> StepTask<Status> {
        auto task = phase[index]->taker.take_snapshot();
        while (true) {
          if (times.is_abandoned()) co_return make_error(ECANCELED, "no client awaits the read");
          const NextStep time = task.advance();
          if (!time) break;
          co_yield *time;
        }
        const SnapshotTaker& taker = phase[index]->taker;
        if (taker.user_registers) ++phase[index]->stop_count;
        phase[index]->was_left_asleep = taker.options.interrupts_sleep && !taker.user_registers;
        co_return ignore_exit(task.take_result().map([&] { paused.push_back(phase[index]); }));
      };
      // Each thread whose wake-up is awaited has its own tracer.
      const size_t max_count = attempt == 0 || &phase == &phases[1] ? SIZE_MAX : kMaxConcurrentTracerCount;
      if (status) status = run_concurrently(phase.size(), max_count, pause_thread).take_result();
    }
    const bool is_consistent = status && add_threads() == count && read();
    bool is_paused = status.has_value();
    std::ranges::reverse(paused);
    for (PausedThread* thread : paused) {
      if (!is_paused || thread->taker.is_still_paused()) continue;
      if (!thread->taker.user_registers) ++thread->wakeup_count;
      is_paused = false;
    }
    pause_count += is_paused ? 1 : 0;
    for (auto& [id, thread] : threads) thread.taker.advance_release();
    for (PausedThread* thread : paused) run_steps([&] { return thread->taker.advance_release(); });
    if (!status && status.error().code == ETIMEDOUT && attempt_deadline < deadline) continue;
    if (!status || (is_consistent && is_paused)) return status;
  }
  return make_error(EAGAIN, "the process changed the values during each attempt to read them");
}

Result<std::string> read_registers(CaptureTarget& target, pid_t thread_id, TimePoint deadline) {
  SnapshotTaker taker(target, thread_id, {.traces_stopped_thread = true, .deadline = deadline});
  const Status status = taker.take_snapshot().take_result();
  run_steps([&] { return taker.advance_release(); });
  if (!status) return forward_error(status);
  if (!taker.user_registers && taker.thread.state == 'D') {
    return make_error(EBUSY, "the thread cannot be stopped: it is in an uninterruptible sleep in {}",
                      target.process->read_thread_file(thread_id, "wchan").value_or("the kernel"));
  }
  const BlockedContext context = taker.snapshot.blocked_context.value_or(BlockedContext());
  const auto registers = taker.user_registers
                             ? arch::name_registers(*taker.user_registers)
                             : arch::name_registers(taker.snapshot.registers, context.system_call);
  std::string text;
  for (const auto& [name, value] : registers) text += fmt::format("{}: {:#018x}\n", name, value);
  return text;
}

}  // namespace tgfs::process
