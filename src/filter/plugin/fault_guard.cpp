#include "filter/plugin/fault_guard.h"

#include <pthread.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csetjmp>
#include <csignal>
#include <cstdlib>
#include <utility>

namespace tgfs {
namespace {

struct GuardState {
  bool has_signal_handlers = false;
  bool has_exit_handler = false;
  pthread_t thread{};
  volatile sig_atomic_t is_active = 0;
  volatile sig_atomic_t wait_status = 0;
  sigjmp_buf recovery_point{};
};

GuardState guard;

// Returns only if the calling thread is not in a guarded function.
void abandon_function(int wait_status) {
  if (guard.is_active == 0 || ::pthread_self() != guard.thread) return;
  guard.is_active = 0;
  guard.wait_status = wait_status;
  ::siglongjmp(guard.recovery_point, 1);
}

void handle_signal(int number) {
  abandon_function(W_EXITCODE(0, number));
  if (number != SIGALRM) {
    std::signal(number, SIG_DFL);
    std::raise(number);
  } else if (guard.is_active != 0) {
    ::pthread_kill(guard.thread, SIGALRM);
  }
}

// exit(3) removes a handler before it calls it.
void handle_exit(int status, void* /*argument*/) {
  guard.has_exit_handler = false;
  abandon_function(W_EXITCODE(status & 0xff, 0));
}

void install_signal_handlers() {
  guard.thread = ::pthread_self();
  static std::array<char, size_t{64} << 10> handler_stack;  // For stack overflows.
  const stack_t stack{.ss_sp = handler_stack.data(), .ss_size = handler_stack.size()};
  ::sigaltstack(&stack, nullptr);
  struct sigaction action {};
  action.sa_handler = handle_signal;
  action.sa_flags = SA_ONSTACK | SA_NODEFER;  // SA_NODEFER: the jump need not restore the signal mask.
  for (const int number : {SIGABRT, SIGALRM, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGTRAP}) {
    ::sigaction(number, &action, nullptr);
  }
}

}  // namespace

std::optional<int> run_guarded(std::chrono::seconds timeout, const std::function<void()>& function) noexcept {
  if (!std::exchange(guard.has_signal_handlers, true)) install_signal_handlers();
  if (!std::exchange(guard.has_exit_handler, true)) ::on_exit(handle_exit, nullptr);
  if (sigsetjmp(guard.recovery_point, 0) != 0) {
    ::alarm(0);
    return int{guard.wait_status};
  }
  guard.is_active = 1;
  ::alarm(static_cast<unsigned>(timeout.count()));
  function();
  guard.is_active = 0;
  ::alarm(0);
  return std::nullopt;
}

}  // namespace tgfs
