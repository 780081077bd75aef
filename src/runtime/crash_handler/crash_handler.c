// Lets `break @crash` hold a fault, without a stop at the signals that the program handles. See
// docs/watch.md.
#define _GNU_SOURCE
#include <signal.h>
#include <stddef.h>

#define EXPORT __attribute__((visibility("default")))

static const int fault_signals[] = {SIGSEGV, SIGBUS, SIGFPE, SIGILL};
// Lets a handler run after an overflow of the main thread's stack.
static char signal_stack[1 << 20];

static int has_default_action(int signal_number) {
  struct sigaction action;
  return sigaction(signal_number, NULL, &action) == 0 && action.sa_handler == SIG_DFL;
}

// Has the breakpoint.
EXPORT __attribute__((noinline)) void tgfs_announce_fatal_signal(int signal_number) {
  __asm__ volatile("" : : "r"(signal_number) : "memory");
}

// `gsignal` and `ssignal` are glibc's other names of the functions that these two replace.
EXPORT int raise(int signal_number) {
  const int is_crash = signal_number == SIGSEGV || signal_number == SIGBUS || signal_number == SIGFPE ||
                       signal_number == SIGILL || signal_number == SIGABRT || signal_number == SIGTRAP ||
                       signal_number == SIGSYS;
  if (is_crash && has_default_action(signal_number)) tgfs_announce_fatal_signal(signal_number);
  return gsignal(signal_number);
}

// gfortran installs its handlers with it, which would have no stack after an overflow.
EXPORT sighandler_t signal(int signal_number, sighandler_t handler) {
  const sighandler_t previous = ssignal(signal_number, handler);
  struct sigaction action;
  if (signal_number == SIGSEGV && previous != SIG_ERR && sigaction(SIGSEGV, NULL, &action) == 0) {
    action.sa_flags |= SA_ONSTACK;
    sigaction(SIGSEGV, &action, NULL);
  }
  return previous;
}

// It stays installed until the hold has ended, so that the fault of another thread cannot end the process.
// The signal is pending until it returns, so the exit status and the core file are those of the fault.
static void handle_fault(int signal_number) {
  tgfs_announce_fatal_signal(signal_number);
  ssignal(signal_number, SIG_DFL);
  gsignal(signal_number);
}

__attribute__((constructor)) static void install_handlers(void) {
  stack_t stack;
  if (sigaltstack(NULL, &stack) == 0 && (stack.ss_flags & SS_DISABLE) != 0)
    sigaltstack(&(stack_t){.ss_sp = signal_stack, .ss_size = sizeof signal_stack}, NULL);
  const struct sigaction action = {.sa_handler = handle_fault, .sa_flags = SA_ONSTACK};
  for (size_t index = 0; index < sizeof fault_signals / sizeof *fault_signals; ++index) {
    if (has_default_action(fault_signals[index])) sigaction(fault_signals[index], &action, NULL);
  }
}
