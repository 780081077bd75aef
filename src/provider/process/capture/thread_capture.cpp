#include "provider/process/capture/thread_capture.h"

#include <elf.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <cstring>

#include "provider/process/capture/thread_state.h"
#include "provider/process/capture/tracer.h"
#include "provider/process/polling.h"

namespace tgfs::process {
namespace {

// How long to wait for the end of a disk operation, or for another sampling tool to detach.
constexpr Duration kRetryTimeout = std::chrono::milliseconds(100);

unwind::Registers convert_registers(const user_regs_struct& source) {
  return {source.rax, source.rdx, source.rcx, source.rbx, source.rsi, source.rdi,
          source.rbp, source.rsp, source.r8,  source.r9,  source.r10, source.r11,
          source.r12, source.r13, source.r14, source.r15, source.rip};
}

// The thread is in a ptrace stop of the calling thread.
std::vector<uint64_t> read_vector_registers(pid_t thread_id) {
  user_fpregs_struct registers{};
  iovec buffer{&registers, sizeof(registers)};
  if (ptrace(PTRACE_GETREGSET, thread_id, NT_PRFPREG, &buffer) != 0) return {};
  std::vector<uint64_t> words(sizeof(registers.xmm_space) / sizeof(uint64_t));
  std::memcpy(words.data(), registers.xmm_space, sizeof(registers.xmm_space));
  return words;
}

// After a stop, the kernel continues these calls with their remaining time.
bool is_exactly_resumable(const std::optional<BlockedContext>& context) {
  const uint64_t number = context ? context->system_call.value_or(SYS_read) : SYS_read;
  return number == SYS_nanosleep || number == SYS_clock_nanosleep || number == SYS_futex ||
         number == SYS_restart_syscall;
}

// Unwinds a blocked thread without waking it. Returns nothing if the thread ran meanwhile. The stack is
// incomplete if a frame needs a register that no inner frame has saved.
std::optional<unwind::Stack> unwind_blocked_thread(const Process& process, pid_t thread_id,
                                                   const ThreadStatus& status, const BlockedContext& context,
                                                   AddressSpace& address_space, const SnapshotHook& hook,
                                                   const unwind::UnwindOptions& options) {
  StackWindow window(address_space.get_memory());
  unwind::Stack stack = unwind::unwind_stack(context.registers, window, address_space, options);
  if (hook) hook({thread_id, context.registers, std::nullopt, context});
  if (read_blocked_context(process, thread_id) != context ||
      read_thread_status(process, thread_id) != status) {
    return std::nullopt;
  }
  return stack;
}

// Copies the top of the stack during the stop, and unwinds after it. A larger stack takes a second stop.
Result<unwind::Stack> stop_and_unwind(const Process& process, pid_t thread_id, AddressSpace& address_space,
                                      const std::function<void(const user_regs_struct&)>& on_stop,
                                      const unwind::UnwindOptions& options) {
  StackWindow window(address_space.get_memory());
  user_regs_struct copied_registers{};
  const Status copied = run_with_thread_stopped(process, thread_id, [&](const user_regs_struct& registers) {
    copied_registers = registers;
    window.load_at(registers.rsp);
    on_stop(registers);
  });
  if (!copied) return forward_error(copied);
  window.set_frozen(true);
  unwind::Stack stack =
      unwind::unwind_stack(convert_registers(copied_registers), window, address_space, options);
  if (stack.is_complete || !window.has_missed()) return stack;

  window.set_frozen(false);
  const Status unwound = run_with_thread_stopped(process, thread_id, [&](const user_regs_struct& registers) {
    window.load_at(registers.rsp);
    on_stop(registers);
    stack = unwind::unwind_stack(convert_registers(registers), window, address_space, options);
  });
  if (!unwound) return forward_error(unwound);
  return stack;
}

Status check_can_stop(const Process& process, pid_t thread_id, const ThreadStatus& status) {
  // Two node servers that stopped each other's tracing threads would deadlock.
  if (process.is_tgfs_daemon())
    return make_error(EBUSY, "the process is a tgfs daemon, which is never stopped");
  if (is_uninterruptible(process, thread_id, status)) {
    return make_error(EBUSY, "the thread cannot be stopped: it is in an uninterruptible sleep in {}",
                      process.read_thread_file(thread_id, "wchan").value_or("the kernel"));
  }
  return {};
}

using CaptureAttempt = std::function<Status(const ThreadStatus&, const std::optional<BlockedContext>&)>;

Status run_attempt(const Process& process, pid_t thread_id, const CaptureAttempt& attempt) {
  const auto context = read_blocked_context(process, thread_id);
  if (!context) return attempt({.state = 'R'}, context);  // Skips `status`, which is slow to generate.
  const auto status = read_thread_status(process, thread_id);
  if (!status) return forward_error(status);
  if (status->has_exited()) return make_error(ESRCH, "the main thread exited (zombie)");
  if (status->tracer_id != 0) return make_error(EPERM, "the thread has a tracer");
  return check_not_waiting_for_mount(process, context).and_then([&] { return attempt(*status, context); });
}

Status run_with_retries(const Process& process, pid_t thread_id, const CaptureAttempt& attempt) {
  Status result;
  wait_until(kRetryTimeout, [&] {
    result = run_attempt(process, thread_id, attempt);
    return result || (result.error().code != EBUSY && result.error().code != EPERM);
  });
  return result.map_error([&](const Error& error) { return explain_trace_error(process, thread_id, error); });
}

Result<CapturedThread> capture_thread(const Process& process, pid_t thread_id, AddressSpace& address_space,
                                      const SnapshotHook& hook, const CaptureOptions& options) {
  const unwind::UnwindOptions unwind_options{.keeps_registers = options.keeps_registers};
  CapturedThread thread;
  std::optional<unwind::Stack> stack;
  const SnapshotHook record_snapshot = [&](const ThreadSnapshot& snapshot) {
    thread.snapshot = snapshot;
    if (hook) hook(snapshot);
  };
  const auto attempt = [&](const ThreadStatus& status,
                           const std::optional<BlockedContext>& context) -> Status {
    stack = context ? unwind_blocked_thread(process, thread_id, status, *context, address_space,
                                            record_snapshot, unwind_options)
                    : std::nullopt;
    const bool needs_registers = options.thread_id && is_exactly_resumable(context);
    if (stack && stack->is_complete && !needs_registers) return {};
    const auto on_stop = [&](const user_regs_struct& registers) {
      record_snapshot({thread_id, convert_registers(registers), registers.fs_base, context,
                       options.keeps_registers ? read_vector_registers(thread_id) : std::vector<uint64_t>()});
    };
    return check_can_stop(process, thread_id, status)
        .and_then([&] { return stop_and_unwind(process, thread_id, address_space, on_stop, unwind_options); })
        .map([&](unwind::Stack&& stopped_stack) { stack = std::move(stopped_stack); });
  };
  const Status result = run_with_retries(process, thread_id, attempt);
  // The inner frames of a thread that cannot be stopped still show where it is blocked.
  if (!result && (!stack || result.error().code != EBUSY)) return forward_error(result);
  thread.stack = std::move(*stack);
  return thread;
}

}  // namespace

Result<AddressSpace> open_address_space(const Process& process, ModuleCache& modules) {
  pid_t thread_id = process.get_pid();
  // A main thread that has exited has no memory, and `exe` is the cheapest file that shows it.
  std::array<char, 1> link{};
  if (readlink(process.get_pinned_path("exe").c_str(), link.data(), link.size()) < 0) {
    const auto thread_ids = process.list_threads();
    if (thread_ids && thread_ids->size() > 1) thread_id = (*thread_ids)[1];
  }
  return AddressSpace::open(process, thread_id, modules).map_error([&](const Error& error) {
    return explain_trace_error(process, thread_id, error);
  });
}

Result<std::vector<CapturedThread>> capture_threads(const Process& process, AddressSpace& address_space,
                                                    ThreadSelection selection, const SnapshotHook& hook,
                                                    const CaptureOptions& options) {
  const auto thread_ids = selection == ThreadSelection::kAll && !options.thread_id
                              ? process.list_threads()
                              : std::vector{options.thread_id.value_or(process.get_pid())};
  if (!thread_ids) return forward_error(thread_ids);
  std::vector<CapturedThread> threads;
  for (size_t index = 0; index < thread_ids->size(); ++index) {
    auto thread = capture_thread(process, (*thread_ids)[index], address_space, hook, options);
    if (!thread && thread.error().code == ESRCH && selection == ThreadSelection::kAll) continue;
    if (!thread) return forward_error(thread);
    thread->index = index;
    threads.push_back(std::move(*thread));
  }
  if (threads.empty()) return make_exited_error();
  return threads;
}

Result<user_regs_struct> capture_registers(const Process& process, pid_t thread_id) {
  user_regs_struct result{};
  const auto attempt = [&](const ThreadStatus& status, const std::optional<BlockedContext>& /*context*/) {
    return check_can_stop(process, thread_id, status).and_then([&] {
      return run_with_thread_stopped(process, thread_id,
                                     [&](const user_regs_struct& registers) { result = registers; });
    });
  };
  return run_with_retries(process, thread_id, attempt).map([&] { return result; });
}

}  // namespace tgfs::process
