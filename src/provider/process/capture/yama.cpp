#include "provider/process/capture/yama.h"

#include "base/common/file_descriptor.h"
#include "base/common/parsing.h"

namespace tgfs::process {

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
