#include "base/common/process_state.h"

#include "base/common/file_descriptor.h"

namespace tgfs {

bool is_process_stopped(pid_t pid) {
  const std::string status = read_file(fmt::format("/proc/{}/status", pid)).value_or("");
  return status.find("\nState:\tT") != std::string::npos || status.find("\nState:\tt") != std::string::npos;
}

}  // namespace tgfs
