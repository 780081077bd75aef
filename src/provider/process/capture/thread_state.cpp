#include "provider/process/capture/thread_state.h"

#include <sys/syscall.h>

#include <algorithm>
#include <csignal>

#include "provider/arch/system_calls.h"

namespace tgfs::process {
namespace {

// Uses only /proc: stat or statfs on the descriptor would wait for its file server.
bool is_on_tgfs_mount(const Process& process, uint64_t descriptor) {
  // The name of a pipe or socket is no path, and `mountinfo` is slow to generate.
  const std::string target = process.read_link(fmt::format("fd/{}", descriptor));
  if (!target.empty() && !target.starts_with('/')) return false;
  const auto descriptor_info = process.read_file(fmt::format("fdinfo/{}", descriptor));
  if (!descriptor_info) return false;
  return read_mount_type(process, parse_leading_number(
                                      find_field(*descriptor_info, "mnt_id").value_or(""))) == "fuse.tgfs";
}

std::optional<ThreadStatus> parse_thread_status(std::string_view text) {
  // Takes the fields in the order of the file, so that the text is scanned once.
  std::string_view remainder = text;
  const auto take_field = [&](std::string_view prefix) {
    const size_t start = remainder.find(prefix);
    if (start == std::string_view::npos) return std::string_view();
    remainder.remove_prefix(start + prefix.size());
    return remainder.substr(0, remainder.find('\n'));
  };
  ThreadStatus status{.has_tgfs_name = text.starts_with("Name:\ttgfs")};
  const std::string_view state = take_field("\nState:\t");
  if (state.empty()) return std::nullopt;
  status.state = state[0];
  status.tracer_id = static_cast<pid_t>(parse_leading_number(take_field("\nTracerPid:\t")));
  status.thread_count = parse_leading_number(take_field("\nThreads:\t"));
  status.pending_signals = parse_leading_number(take_field("\nSigPnd:\t"), 16);
  status.shared_pending_signals = parse_leading_number(take_field("\nShdPnd:\t"), 16);
  status.blocked_signals = parse_leading_number(take_field("\nSigBlk:\t"), 16);
  status.ignored_signals = parse_leading_number(take_field("\nSigIgn:\t"), 16);
  status.caught_signals = parse_leading_number(take_field("\nSigCgt:\t"), 16);
  status.has_seccomp_filter = take_field("\nSeccomp:\t") == "2";
  status.sleep_count = parse_leading_number(take_field("\nvoluntary_ctxt_switches:\t"));
  status.preemption_count = parse_leading_number(take_field("\nnonvoluntary_ctxt_switches:\t"));
  return status;
}

Result<ThreadStatus> parse_status_file(std::string_view text) {
  if (const auto status = parse_thread_status(text)) return *status;
  return make_exited_error();
}

}  // namespace

uint64_t ThreadStatus::get_discarded_signals() const {
  constexpr uint64_t kIgnoredByDefault =
      get_signal_bit(SIGCHLD) | get_signal_bit(SIGCONT) | get_signal_bit(SIGURG) | get_signal_bit(SIGWINCH);
  return ignored_signals | (kIgnoredByDefault & ~caught_signals);
}

std::string read_mount_type(const Process& process, uint64_t mount_id) {
  constexpr std::string_view kSeparator = " - ";
  const std::string line_prefix = fmt::format("{} ", mount_id);
  const std::string mounts = process.read_file("mountinfo").value_or("");
  for (std::string_view line : split_fields(mounts, '\n')) {
    const size_t position = line.find(kSeparator);
    if (!line.starts_with(line_prefix) || position == line.npos) continue;
    line.remove_prefix(position + kSeparator.size());
    return std::string(line.substr(0, line.find(' ')));
  }
  return "";
}

Result<ThreadStatus> read_thread_status(const Process& process, pid_t thread_id) {
  return process.read_thread_file(thread_id, ThreadFile::kStatus).and_then(parse_status_file);
}

Result<ThreadStatus> read_thread_status_without_mutex(const Process& process, pid_t thread_id) {
  return process.read_thread_file(thread_id, "status").and_then(parse_status_file);
}

std::optional<ThreadStatus> read_tracee_status(pid_t thread_id) {
  std::array<char, size_t{32} << 10U> buffer;  // The file lists all groups of its user.
  const ssize_t size =
      PolledFile().read_prefix(format_short_path("/proc/{}/status", thread_id).data(), AT_FDCWD, buffer);
  return parse_thread_status({buffer.data(), static_cast<size_t>(std::max<ssize_t>(size, 0))});
}

std::string find_memory_directory(const Process& process) {
  for (const pid_t thread_id : process.list_threads().value_or(std::vector<pid_t>())) {
    const auto status = read_thread_status(process, thread_id);
    if (status && !status->has_exited())
      return thread_id == process.get_pid() ? "" : fmt::format("task/{}/", thread_id);
  }
  return "";
}

SchedulerCounters read_scheduler_counters(const Process& process, pid_t thread_id, PolledFile* file) {
  const std::string text =
      process.read_thread_file(thread_id, ThreadFile::kSchedulerCounters, file).value_or("");
  if (const uint64_t nanoseconds = parse_leading_number(text))
    return {std::chrono::nanoseconds(nanoseconds), parse_leading_number(text.substr(text.rfind(' ') + 1))};
  // The kernel may be built without scheduler statistics.
  const auto stat = process.read_thread_file(thread_id, "stat").and_then(parse_process_stat);
  return {std::chrono::nanoseconds(stat ? stat->cpu_ticks * (1'000'000'000 / sysconf(_SC_CLK_TCK)) : 0)};
}

std::optional<BlockedContext> read_blocked_context(const Process& process, pid_t thread_id,
                                                   Duration polling_time) {
  // The text is `running`, `-1 SP PC`, or `NUMBER ARGUMENT... SP PC`.
  std::array<char, 256> buffer;
  std::string_view text;
  const TimePoint deadline = Clock::now() + polling_time;
  do {
    text = process.read_thread_file(thread_id, ThreadFile::kSystemCall, buffer);
  } while (text.starts_with('r') && Clock::now() < deadline);
  std::array<uint64_t, arch::kArgumentRegisters.size() + 3> fields{};
  size_t field_count = 0;
  for (; !text.empty() && field_count < fields.size(); ++field_count) {
    fields[field_count] = parse_leading_number(text, field_count == 0 ? 10 : 16);
    text.remove_prefix(std::min(text.find(' '), text.size() - 1) + 1);
  }
  if (field_count < 3) return std::nullopt;
  BlockedContext context;
  context.registers[unwind::kStackPointer] = fields[field_count - 2];
  context.registers[unwind::kProgramCounter] = fields[field_count - 1];
  if (field_count == fields.size()) {
    context.system_call = fields[0];
    for (size_t index = 0; index < arch::kArgumentRegisters.size(); ++index)
      context.registers[arch::kArgumentRegisters[index]] = fields[index + 1];
  }
  return context;
}

std::optional<uint64_t> read_restarted_call(const Process& process, pid_t thread_id,
                                            const BlockedContext& context) {
  std::array<char, 128> buffer;
  const ssize_t size = PolledFile().read_prefix(format_short_path("task/{}/wchan", thread_id).data(),
                                                process.get_directory(), buffer);
  const std::string_view function(buffer.data(), std::max<ssize_t>(size, 0));
  if (function == "0" || !is_in_context(process, thread_id, context)) return std::nullopt;
  if (function.find("futex") != function.npos) return SYS_futex;
#ifdef SYS_poll
  if (function.find("poll") != function.npos) return SYS_poll;
#endif
  // The kernel skips the functions of a sleep, and names their caller.
  if (function.find("sleep") == function.npos && function.find("sys") == function.npos) return std::nullopt;
  return arch::find_restarted_sleep(context.registers[arch::kArgumentRegisters[0]].value_or(0));
}

bool is_in_context(const Process& process, pid_t thread_id, const std::optional<BlockedContext>& context) {
  if (context) return read_blocked_context(process, thread_id) == context;
  std::array<char, 256> buffer;
  return process.read_thread_file(thread_id, ThreadFile::kSystemCall, buffer).starts_with('r');
}

Status check_not_waiting_for_mount(const Process& process, const std::optional<BlockedContext>& context) {
  if (!context || !context->system_call) return {};
  for (const size_t index : arch::get_descriptor_arguments(*context->system_call)) {
    if (is_on_tgfs_mount(process, *context->registers[arch::kArgumentRegisters[index]])) {
      return make_error(EDEADLK, "the process is waiting for a reply from the tgfs mount");
    }
  }
  return {};
}

}  // namespace tgfs::process
