#include "runtime/session/job_signals.h"

#include <sys/syscall.h>

#include <array>
#include <charconv>
#include <csignal>
#include <cstdlib>
#include <cstring>

#include "base/common/file_descriptor.h"

namespace tgfs {
namespace {

volatile sig_atomic_t is_in_job_step = 0;

void handle_signal(int number, siginfo_t* information, void* /*context*/) {
  const int saved_errno = errno;
  if (information->si_code != SI_USER || !is_slurm_step_daemon(information->si_pid)) {
    std::signal(number, SIG_DFL);
    std::raise(number);
  }
  errno = saved_errno;
}

// glibc's sigaction refuses the signals that it reserves. It installs its own handlers before it uses them.
void ignore_reserved_signal(int number) {
  struct {
    sighandler_t handler;
    uint64_t flags, restorer, mask;
  } action{};
  if (syscall(SYS_rt_sigaction, number, nullptr, &action, sizeof action.mask) != 0 ||
      action.handler != SIG_DFL)
    return;
  action.handler = SIG_IGN;
  syscall(SYS_rt_sigaction, number, &action, nullptr, sizeof action.mask);
}

}  // namespace

bool is_slurm_step_daemon(pid_t sender) {
  constexpr std::string_view kDirectory = "/proc/";
  constexpr std::string_view kFileName = "/comm";
  std::array<char, 32> buffer{};
  char* const digits = buffer.data() + kDirectory.copy(buffer.data(), kDirectory.size());
  kFileName.copy(std::to_chars(digits, buffer.end(), sender).ptr, kFileName.size());
  const FileDescriptor file(open(buffer.data(), O_RDONLY | O_CLOEXEC));
  // The mount option hidepid hides root's processes. A sender that has exited is missing too, but takes no
  // signal.
  if (!file) return is_in_job_step != 0 && sender > 0 && kill(sender, 0) != 0 && errno == EPERM;
  const ssize_t size = read(file.get(), buffer.data(), buffer.size());
  return size > 0 && std::string_view(buffer.data(), size) == "slurmstepd\n";
}

void ignore_job_signals() {
  is_in_job_step = std::getenv("SLURM_JOB_ID") != nullptr ? 1 : 0;
  struct sigaction action {};
  action.sa_sigaction = handle_signal;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  for (int number = 1; number <= SIGRTMAX; ++number) {
    const bool is_harmless = number == SIGCHLD || number == SIGCONT || number == SIGURG || number == SIGWINCH;
    struct sigaction current {};
    if (!is_harmless && sigaction(number, nullptr, &current) == 0 && current.sa_handler == SIG_DFL)
      sigaction(number, &action, nullptr);
  }
  for (int number = __SIGRTMIN; number < SIGRTMIN; ++number) ignore_reserved_signal(number);
}

}  // namespace tgfs
