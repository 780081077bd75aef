// Gives a program the signal handlers that `break @crash` needs to hold a fault. See docs/watch.md.
#include <signal.h>
#include <stddef.h>

// Lets the handler run after an overflow of the main thread's stack.
static char signal_stack[64 << 10];

// The handler is `raise` itself. The signal is pending until it returns, and then ends the process at the
// faulting instruction, so the exit status and the core file are those of the fault.
__attribute__((constructor)) static void install_handlers(void) {
  stack_t stack;
  if (sigaltstack(NULL, &stack) == 0 && (stack.ss_flags & SS_DISABLE) != 0)
    sigaltstack(&(stack_t){.ss_sp = signal_stack, .ss_size = sizeof signal_stack}, NULL);
  const struct sigaction action = {.sa_handler = (void (*)(int))(void (*)(void))raise,
                                   .sa_flags = SA_RESETHAND | SA_ONSTACK};
  static const int signal_numbers[] = {SIGSEGV, SIGBUS, SIGFPE, SIGILL};
  for (size_t index = 0; index < sizeof signal_numbers / sizeof *signal_numbers; ++index) {
    struct sigaction previous;
    if (sigaction(signal_numbers[index], NULL, &previous) == 0 && previous.sa_handler == SIG_DFL)
      sigaction(signal_numbers[index], &action, NULL);
  }
}
