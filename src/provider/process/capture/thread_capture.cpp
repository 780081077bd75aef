#include "provider/process/capture/thread_capture.h"

#include <algorithm>

#include "base/common/stack_formats.h"

namespace tgfs::process {
namespace {

// A stack that exceeds its first copy takes another snapshot, and more if it keeps changing its extent.
constexpr int kMaxSnapshotCount = 8;
constexpr int kMaxSampleCount = 3;
constexpr int kMaxCodeChangeCount = 256;
// Bounds the memory of the copies.
constexpr size_t kMaxConcurrentTaskCount = 64;

bool has_inferred_callers(const unwind::Stack& stack) {
  return std::ranges::count(stack.frames, kInferredCallersFrame, &unwind::Frame::text) > 0;
}

}  // namespace

struct ProcessCapture::ThreadTask : SnapshotTask {
  enum class Phase : uint8_t { kSnapshot, kUnwinding, kRelease };

  ThreadTask(ProcessCapture& capture, size_t thread_index)
      : SnapshotTask(capture.address_space_.get_target(), capture.thread_ids_[thread_index],
                     {.stack = &copy,
                      .hook = &capture.hook_,
                      .needs_all_registers = capture.options_.thread_id.has_value(),
                      .needs_vector_registers = capture.options_.keeps_registers,
                      .forbids_stop = capture.options_.forbids_stop},
                     capture.options_.deadline),
        index(thread_index),
        copy(capture.address_space_.get_memory()) {
    options.needs_stop = get_record().exceeded_sample_size != 0;
  }

  // A process that keeps faulting is unwound during a stop, unless that would take an interrupt.
  void plan_stop() {
    options.needs_all_registers |= can_get_all_registers();
    if (!is_sample()) return;
    const auto thread = read_thread_status(get_process(), snapshot.thread_id);
    options.needs_stop = thread && choose_ignored_signal(*thread) != 0 && !get_record().uses_signal_wait;
  }

  // Returns whether another snapshot can give a better stack than `stack`, and sets its options.
  bool plan_better_snapshot(const unwind::Stack& stack, size_t copied_size) {
    if (is_sample()) {
      if (copy.has_missed()) get_record().exceeded_sample_size = std::max<size_t>(copied_size, 1);
      options.needs_stop |= copy.has_missed() || snapshot_count >= kMaxSampleCount;
      return copy.has_missed() ||
             (copy.has_missed_red_zone() && (!stack.is_complete || has_inferred_callers(stack)));
    }
    if (copy.has_missed()) return true;
    // A stop of a thread that is already stopped costs it nothing, and proves the callers.
    const bool lacks_registers = !stack.is_complete || stack.has_inferred_link_register ||
                                 (state == 'T' && has_inferred_callers(stack));
    return lacks_registers && can_get_all_registers() && !std::exchange(options.needs_all_registers, true);
  }

  void record_extent() const {
    ThreadRecord& record = get_record();
    record.stack_end = copy.get_read_end();
    if (record.stack_end - snapshot.registers[unwind::kStackPointer].value_or(0) <
        record.exceeded_sample_size)
      record.exceeded_sample_size = 0;
  }

  const size_t index;
  StackCopy copy;
  Phase phase = Phase::kSnapshot;
  int snapshot_count = 0;
  int code_change_count = 0;
};

ProcessCapture::ProcessCapture(AddressSpace& address_space, ThreadSelection selection,
                               const SnapshotHook& hook, CaptureOptions options, ThreadVisitor visit)
    : address_space_(address_space),
      hook_(hook),
      options_(std::move(options)),
      visit_(std::move(visit)),
      has_all_threads_(selection == ThreadSelection::kAll && !options_.thread_id) {
  CaptureTarget& target = address_space.get_target();
  if (!has_all_threads_) {
    thread_ids_ = {options_.thread_id.value_or(target.process->get_pid())};
    return;
  }
  status_ = target.process->list_threads().map([&](const std::vector<pid_t>& thread_ids) {
    thread_ids_ = thread_ids;
    target.retain_threads(thread_ids);
  });
}

ProcessCapture::~ProcessCapture() = default;

Status ProcessCapture::get_status() const {
  return status_ && visited_count_ == 0 ? make_exited_error() : status_;
}

NextStep ProcessCapture::advance() {
  TimePoint next_time = kNever;
  for (auto task = tasks_.begin();;) {
    if (task == tasks_.end()) {
      if (!status_ || started_count_ == thread_ids_.size() || tasks_.size() == kMaxConcurrentTaskCount) break;
      task = tasks_.emplace(task, *this, started_count_++);
    }
    const NextStep next_step = advance_task(*task);
    next_time = std::min(next_time, next_step.value_or(kNever));
    task = next_step ? std::next(task) : tasks_.erase(task);
  }
  return tasks_.empty() ? NextStep() : next_time;
}

NextStep ProcessCapture::advance_task(ThreadTask& task) {
  using Phase = ThreadTask::Phase;
  if (task.phase == Phase::kSnapshot) {
    if (const NextStep next_step = task.advance()) return next_step;
    task.phase = Phase::kUnwinding;
    // The threads that have stopped together with this one are copied first.
    if (task.status && task.user_registers && !options_.defers_release && task.code_change_count == 0) {
      task.advance_release();
      return kImmediately;
    }
  }
  if (task.phase == Phase::kUnwinding) {
    task.phase = !status_ || !task.status || unwind_snapshot(task) ? Phase::kRelease : Phase::kSnapshot;
    // A sleeping thread is finished at once, so that its large copy is freed.
    if (task.phase == Phase::kSnapshot) return advance_task(task);
    if (status_ && !task.status && (task.status.error().code != ESRCH || !has_all_threads_))
      status_ = task.status;
  }
  if (options_.defers_release && task.status && !task.snapshot.blocked_context) return std::nullopt;
  return task.advance_release();
}

bool ProcessCapture::unwind_snapshot(ThreadTask& task) {
  const size_t copied_size = task.copy.count_bytes();
  const bool is_last_snapshot = ++task.snapshot_count >= kMaxSnapshotCount;
  if (is_last_snapshot) task.copy.freeze();
  CaptureTarget& target = address_space_.get_target();
  MemoryReservation frame_memory(get_process_budget());
  const auto reserve_bytes = [&](size_t size) {
    task.status = frame_memory.reserve(size);
    return task.status.has_value();
  };
  auto unwound = address_space_.unwind_snapshot(
      task.snapshot.registers, task.copy, {options_.keeps_registers, std::ref(reserve_bytes)},
      task.get_attempt_time(), [&] { return task.is_still_paused(); });
  if (task.status) task.status = task.copy.get_status();
  if (!unwound) {
    --task.snapshot_count;
    if (++task.code_change_count > 1) task.plan_stop();
    if (task.code_change_count == kMaxCodeChangeCount)
      task.status = make_error(EAGAIN, "the process may have replaced a library during each of {} snapshots",
                               kMaxCodeChangeCount);
    return !task.status;
  }
  unwind::Stack& stack = *unwound;
  // The check costs a system call, and a snapshot from another address space does not unwind to its end.
  if (!stack.is_complete && address_space_.get_memory().is_released())
    task.status = make_error(ESRCH, "the process called execve or exited during the read");
  if (!task.status) return true;
  if (!is_last_snapshot && task.plan_better_snapshot(stack, copied_size)) return false;
  task.record_extent();
  if (task.index == 0) target.sampled_cpu = task.is_sample() ? task.sampled_cpu : -1;
  CapturedThread thread{task.index, task.snapshot, std::move(stack)};
  const Result<bool> is_accepted = visit_(thread);
  if (is_accepted == false) {
    --task.snapshot_count;
    return false;
  }
  task.status = is_accepted.map([this](bool /*is_true*/) { ++visited_count_; });
  return true;
}

CaptureResult capture_threads(AddressSpace& address_space, ThreadSelection selection,
                              const SnapshotHook& hook, const CaptureOptions& options,
                              const ThreadVisitor& is_acceptable) {
  std::vector<CapturedThread> threads;
  ProcessCapture capture(address_space, selection, hook, options, [&](CapturedThread& thread) {
    if (is_acceptable && !is_acceptable(thread)) return false;
    threads.push_back(std::move(thread));
    return true;
  });
  run_steps([&] { return capture.advance(); });
  std::ranges::sort(threads, {}, &CapturedThread::index);
  return capture.get_status().map([&] { return std::move(threads); });
}

Status run_while_paused(CaptureTarget& target, absl::FunctionRef<std::vector<pid_t>()> list_threads,
                        absl::FunctionRef<bool()> read, TimePoint deadline) {
  constexpr int kMaxAttemptCount = 1000;
  for (int attempt = 0; attempt < kMaxAttemptCount && (attempt == 0 || Clock::now() < deadline); ++attempt) {
    std::optional<bool> is_accepted;
    // A stop ends by itself if no hook is using it.
    const SnapshotHook hook = [&](const ThreadSnapshot& /*snapshot*/) { is_accepted = read(); };
    std::list<SnapshotTask> tasks;
    for (const std::vector<pid_t> thread_ids = list_threads(); const pid_t thread_id : thread_ids) {
      const SnapshotOptions options{.hook = thread_ids.size() == 1 ? &hook : nullptr,
                                    .needs_stop = true,
                                    .needs_all_registers = attempt > 1};
      tasks.emplace_back(target, thread_id, options, deadline);
    }
    std::list<SnapshotTask> paused_tasks;
    run_steps([&] {
      TimePoint next_time = kNever;
      for (auto task = tasks.begin(); task != tasks.end();) {
        const auto current = task++;
        const NextStep next_step = current->advance();
        next_time = std::min(next_time, next_step.value_or(kNever));
        if (!next_step) paused_tasks.splice(paused_tasks.end(), tasks, current);
      }
      return tasks.empty() ? NextStep() : next_time;
    });
    bool is_valid = is_accepted ? *is_accepted && paused_tasks.front().status : read();
    for (SnapshotTask& task : paused_tasks) {
      if (!task.status && task.status.error().code != ESRCH) return task.status;
      is_valid = is_valid && (!task.status || task.is_still_paused());
    }
    for (SnapshotTask& task : paused_tasks) run_steps([&] { return task.advance_release(); });
    if (is_valid) return {};
  }
  return make_error(EAGAIN, "the process changed the values during each attempt to read them");
}

Result<std::vector<arch::NamedRegister>> capture_registers(CaptureTarget& target, TimePoint deadline) {
  const pid_t thread_id = target.process->get_pid();
  SnapshotTask task(target, thread_id, {.needs_all_registers = true}, deadline);
  run_steps([&] { return task.advance(); });
  run_steps([&] { return task.advance_release(); });
  if (!task.status) return forward_error(task.status);
  if (task.user_registers) return arch::name_registers(*task.user_registers);
  if (task.state == 'D') {
    return make_error(EBUSY, "the thread cannot be stopped: it is in an uninterruptible sleep in {}",
                      target.process->read_thread_file(thread_id, "wchan").value_or("the kernel"));
  }
  return arch::name_registers(task.snapshot.registers,
                              task.snapshot.blocked_context.value_or(BlockedContext()).system_call);
}

}  // namespace tgfs::process
