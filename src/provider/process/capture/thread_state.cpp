#include "provider/process/capture/thread_state.h"

#include <sys/syscall.h>

#include <algorithm>

namespace tgfs::process {
namespace {

using unwind::RegisterNumber;

constexpr std::array kArgumentRegisters = {unwind::kRdi, unwind::kRsi, unwind::kRdx,
                                           unwind::kR10, unwind::kR8,  unwind::kR9};

std::vector<RegisterNumber> get_descriptor_registers(uint64_t system_call) {
  switch (system_call) {
    case SYS_read:
    case SYS_readv:
    case SYS_pread64:
    case SYS_preadv:
    case SYS_preadv2:
    case SYS_write:
    case SYS_writev:
    case SYS_pwrite64:
    case SYS_pwritev:
    case SYS_pwritev2:
      return {unwind::kRdi};
    case SYS_sendfile:
      return {unwind::kRdi, unwind::kRsi};
    case SYS_splice:
    case SYS_copy_file_range:
      return {unwind::kRdi, unwind::kRdx};
    default:
      return {};
  }
}

// Uses only /proc: stat or statfs on the descriptor would wait for its file server.
bool is_on_tgfs_mount(const Process& process, uint64_t descriptor) {
  const auto descriptor_info = process.read_file(fmt::format("fdinfo/{}", descriptor));
  if (!descriptor_info) return false;
  const std::string line_prefix = fmt::format("{} ", find_field(*descriptor_info, "mnt_id").value_or(""));
  const std::string mounts = process.read_file("mountinfo").value_or("");
  const auto lines = split_fields(mounts, '\n');
  return std::any_of(lines.begin(), lines.end(), [&](std::string_view line) {
    return line.starts_with(line_prefix) && line.find(" - fuse.tgfs ") != std::string_view::npos;
  });
}

}  // namespace

Result<ThreadStatus> read_thread_status(const Process& process, pid_t thread_id) {
  const auto text = process.read_thread_file(thread_id, "status");
  if (!text) return forward_error(text);
  const std::string_view state = find_field(*text, "State").value_or("");
  if (state.empty()) return make_exited_error();
  const auto get_number = [&](std::string_view name) {
    return parse_leading_number(find_field(*text, name).value_or(""));
  };
  return ThreadStatus{state[0], static_cast<pid_t>(get_number("TracerPid")),
                      get_number("voluntary_ctxt_switches") + get_number("nonvoluntary_ctxt_switches")};
}

std::optional<BlockedContext> read_blocked_context(const Process& process, pid_t thread_id) {
  // The text is `running`, `-1 SP PC`, or `NUMBER ARGUMENT... SP PC`.
  const std::string text = process.read_thread_file(thread_id, "syscall").value_or("");
  const auto fields = split_fields(text, ' ');
  if (fields.size() < 3) return std::nullopt;
  BlockedContext context;
  context.registers[unwind::kRsp] = parse_leading_number(fields[fields.size() - 2], 16);
  context.registers[unwind::kRip] = parse_leading_number(fields.back(), 16);
  if (fields.size() == kArgumentRegisters.size() + 3) {
    context.system_call = parse_leading_number(fields[0]);
    for (size_t index = 0; index < kArgumentRegisters.size(); ++index) {
      context.registers[kArgumentRegisters[index]] = parse_leading_number(fields[index + 1], 16);
    }
  }
  return context;
}

Status check_not_waiting_for_mount(const Process& process, const std::optional<BlockedContext>& context) {
  if (!context || !context->system_call) return {};
  for (const RegisterNumber number : get_descriptor_registers(*context->system_call)) {
    if (is_on_tgfs_mount(process, *context->registers[number])) {
      return make_error(EDEADLK, "the process is waiting for a reply from the tgfs mount");
    }
  }
  return {};
}

bool is_uninterruptible(const Process& process, pid_t thread_id, const ThreadStatus& status) {
  // A thread that waits for a FUSE server has the state S, but a signal only changes that to D.
  return status.state == 'D' ||
         (status.state == 'S' && process.read_thread_file(thread_id, "wchan") == "request_wait_answer");
}

}  // namespace tgfs::process
