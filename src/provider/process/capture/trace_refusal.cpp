#include "provider/process/capture/trace_refusal.h"

#include <sys/stat.h>

#include "base/common/text.h"
#include "provider/process/capture/thread_state.h"

namespace tgfs::process {
namespace {

std::string describe_refusal(const Process& process) {
  if (!is_owned_by_current_user(process.get_pid())) return "it belongs to another user";
  struct stat status {};
  if (stat(process.get_pinned_path("mem").c_str(), &status) == 0 && status.st_uid != geteuid()) {
    return "it is not dumpable (a set-user-ID or unreadable executable, or PR_SET_DUMPABLE)";
  }
  if (const uint64_t scope = read_ptrace_scope()) return explain_ptrace_scope(scope);
  return "its group IDs or capabilities differ from the node server's, or a security module or seccomp "
         "filter denies ptrace";
}

}  // namespace

Error explain_trace_error(const Process& process, pid_t thread_id, const Error& error) {
  if (error.code != EPERM && error.code != EACCES) return error;
  const auto status = read_thread_status(process, thread_id);
  if (!status || status->has_exited()) return make_exited_error().value();
  if (status->tracer_id == 0) return {EPERM, "the process cannot be traced: " + describe_refusal(process)};
  const std::string tracer = read_file(fmt::format("/proc/{}/status", status->tracer_id)).value_or("");
  return {EBUSY, fmt::format("the process already has a tracer: {} (PID {})",
                             escape_control_characters(find_field(tracer, "Name").value_or("")),
                             find_field(tracer, "Tgid").value_or(""))};
}

uint64_t read_ptrace_scope() {
  return parse_leading_number(read_file("/proc/sys/kernel/yama/ptrace_scope").value_or(""));
}

std::string explain_ptrace_scope(uint64_t scope) {
  return fmt::format(
      "Yama denies reads of stacks and registers (kernel.yama.ptrace_scope is {}); {}ask the administrator "
      "to set it to 0{}",
      scope,
      scope == kRelationalPtraceScope
          ? "start each rank as `tgfs allow-tracing PROGRAM` and the session after the job, or "
          : "",
      scope == kNoAttachPtraceScope ? ", which needs a reboot" : "");
}

}  // namespace tgfs::process
