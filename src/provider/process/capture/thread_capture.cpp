#include "provider/process/capture/thread_capture.h"

#include <algorithm>

#include "base/common/stack_formats.h"
#include "provider/process/capture/trace_refusal.h"

namespace tgfs::process {
namespace {

// A stack that exceeds its first copy takes another snapshot, and more if it keeps changing its extent.
constexpr int kMaxSnapshotCount = 6;
// Bounds the memory of the copies.
constexpr size_t kMaxConcurrentTaskCount = 64;

struct ThreadTask : SnapshotTask {
  const CaptureRequest* request = nullptr;
  size_t index = 0;
  unwind::Stack unwound_stack;
};

// Returns whether the stack is final.
bool unwind_snapshot(ThreadTask& task, StackCopy& copy, bool is_last_snapshot) {
  AddressSpace& address_space = *task.request->address_space;
  if (copy.is_empty() && address_space.get_code_memory().get_direct_memory().is_released()) {
    task.status = make_error(ESRCH, "the process called execve or exited during the read");
    return true;
  }
  if (is_last_snapshot) copy.freeze();
  task.unwound_stack = unwind::unwind_stack(task.snapshot.registers, copy, address_space,
                                            {.keeps_registers = task.request->options.keeps_registers});
  if (is_last_snapshot) return true;
  if (copy.has_missed()) return false;
  // A stop of a thread that is already stopped costs it nothing, and proves the callers.
  const bool lacks_registers =
      !task.unwound_stack.is_complete || task.unwound_stack.has_inferred_link_register ||
      (task.state == 'T' &&
       std::ranges::count(task.unwound_stack.frames, kInferredCallersFrame, &unwind::Frame::text) > 0);
  return !lacks_registers || !task.can_get_all_registers() || std::exchange(task.needs_all_registers, true);
}

void capture_stacks(std::span<ThreadTask> tasks) {
  std::vector<SnapshotTask*> unfinished;
  for (ThreadTask& task : tasks) unfinished.push_back(&task);
  for (int count = 1; !unfinished.empty(); ++count) {
    take_snapshots(unfinished);
    std::erase_if(unfinished, [&](SnapshotTask* task) {
      const bool is_finished =
          !task->status || !task->stack ||
          unwind_snapshot(static_cast<ThreadTask&>(*task), *task->stack, count == kMaxSnapshotCount);
      if (is_finished) task->stack.reset();
      return is_finished;
    });
  }
}

bool selects_all_threads(const CaptureRequest& request) {
  return request.selection == ThreadSelection::kAll && !request.options.thread_id;
}

Status add_tasks(const CaptureRequest& request, std::vector<ThreadTask>& tasks) {
  const auto thread_ids = selects_all_threads(request)
                              ? request.process->list_threads()
                              : std::vector{request.options.thread_id.value_or(request.process->get_pid())};
  if (!thread_ids) return forward_error(thread_ids);
  for (size_t index = 0; index < thread_ids->size(); ++index) {
    tasks.push_back({{.process = request.process,
                      .thread_id = (*thread_ids)[index],
                      .stack = StackCopy(request.address_space->get_code_memory()),
                      .hook = &request.hook,
                      .needs_all_registers = request.options.thread_id.has_value(),
                      .needs_vector_registers = request.options.keeps_registers},
                     &request,
                     index});
  }
  return {};
}

}  // namespace

Result<AddressSpace> open_address_space(const Process& process, ModuleCache& modules) {
  const auto open_through_thread = [&](pid_t thread_id) {
    return AddressSpace::open(process, thread_id, modules).map_error([&](const Error& error) {
      return explain_trace_error(process, thread_id, error);
    });
  };
  // A main thread that has exited has no memory. Depending on the kernel, the open fails or gives an empty
  // file.
  auto address_space = open_through_thread(process.get_pid());
  if (address_space && !address_space->get_code_memory().get_direct_memory().is_released())
    return address_space;
  const auto thread_ids = process.list_threads();
  if (!thread_ids || thread_ids->size() < 2) return address_space;
  return open_through_thread((*thread_ids)[1]);
}

std::vector<CaptureResult> capture_processes(std::span<const CaptureRequest> requests) {
  std::vector<ThreadTask> tasks;
  std::vector<CaptureResult> results;
  for (const CaptureRequest& request : requests)
    results.push_back(add_tasks(request, tasks).map([] { return std::vector<CapturedThread>(); }));
  for (size_t start = 0; start < tasks.size(); start += kMaxConcurrentTaskCount)
    capture_stacks(std::span(tasks).subspan(start, std::min(kMaxConcurrentTaskCount, tasks.size() - start)));

  for (ThreadTask& task : tasks) {
    CaptureResult& result = results[task.request - requests.data()];
    if (result && task.status) {
      result->push_back({task.index, std::move(task.snapshot), std::move(task.unwound_stack)});
    } else if (result && (task.status.error().code != ESRCH || !selects_all_threads(*task.request))) {
      result = forward_error(task.status);
    }
  }
  for (CaptureResult& result : results) {
    if (result && result->empty()) result = make_exited_error();
  }
  return results;
}

CaptureResult capture_threads(const Process& process, AddressSpace& address_space, ThreadSelection selection,
                              const SnapshotHook& hook, const CaptureOptions& options) {
  const CaptureRequest request{&process, &address_space, selection, hook, options};
  return std::move(capture_processes({&request, 1}).front());
}

Result<std::vector<arch::NamedRegister>> capture_registers(const Process& process, pid_t thread_id) {
  SnapshotTask task{.process = &process, .thread_id = thread_id, .needs_all_registers = true};
  take_snapshots(std::array{&task});
  if (!task.status) return forward_error(task.status);
  if (task.user_registers) return arch::name_registers(*task.user_registers);
  if (task.state == 'D') {
    return make_error(EBUSY, "the thread cannot be stopped: it is in an uninterruptible sleep in {}",
                      process.read_thread_file(thread_id, "wchan").value_or("the kernel"));
  }
  return arch::name_registers(task.snapshot.registers,
                              task.snapshot.blocked_context.value_or(BlockedContext()).system_call);
}

}  // namespace tgfs::process
