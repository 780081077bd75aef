#include "base/common/process_state.h"

#include <csignal>

#include "base/common/file_descriptor.h"

namespace tgfs {
namespace {

std::string read_process_status(pid_t pid) {
  return read_file(fmt::format("/proc/{}/status", pid)).value_or("");
}

}  // namespace

bool is_process_stopped(pid_t pid) {
  const std::string status = read_process_status(pid);
  return status.find("\nState:\tT") != std::string::npos || status.find("\nState:\tt") != std::string::npos;
}

bool has_process_exited(pid_t pid) {
  if (pid <= 0) return false;
  if (::kill(pid, 0) != 0 && errno == ESRCH) return true;
  const std::string status = read_process_status(pid);
  return status.find("\nState:\tZ") != std::string::npos &&
         status.find("\nThreads:\t1\n") != std::string::npos;
}

}  // namespace tgfs
