#include "provider/process/helper_process.h"

#include <pthread.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>

// glibc's other name of clone. ThreadSanitizer intercepts the usual one, and treats it as a fork.
extern "C" decltype(clone) clone_without_interceptor asm("__clone");

namespace tgfs::process {
namespace {

constexpr size_t kStackBytes = size_t{256} << 10U;

struct HelperArguments {
  absl::FunctionRef<void()> function;
  int parent_death_signal;
  pid_t parent_pid;
};

int run_helper(void* pointer) {
  const auto& arguments = *static_cast<const HelperArguments*>(pointer);
  prctl(PR_SET_PDEATHSIG, arguments.parent_death_signal);
  setpgid(0, 0);
  if (getppid() == arguments.parent_pid) arguments.function();
  return 0;
}

}  // namespace

// The thread-local state of a sanitizer belongs to the child until it has exited.
__attribute__((no_sanitize("address", "thread"))) int run_in_helper_process(
    absl::FunctionRef<void()> function, int parent_death_signal) {
  HelperArguments arguments{function, parent_death_signal, getpid()};
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  alignas(16) std::array<char, kStackBytes> stack;
  const pid_t pid = clone_without_interceptor(run_helper, stack.data() + stack.size(),
                                              CLONE_VM | CLONE_FILES | CLONE_FS, &arguments);
  const int error_code = pid < 0 ? errno : 0;
  // A stopped tracer would keep each of its threads stopped that takes a signal or ends a call.
  for (int status = 0;
       pid > 0 && syscall(SYS_wait4, pid, &status, __WALL | WUNTRACED, nullptr) == pid && WIFSTOPPED(status);)
    kill(pid, SIGCONT);
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  return error_code;
}

}  // namespace tgfs::process
