// Usage: stop_floor PID...
// For each byte of its input, interrupts all processes, copies their registers and 8 KiB of stack, resumes
// them, and writes the byte. It unwinds nothing, and may shorten their system calls.
#include <elf.h>
#include <err.h>
#include <stdlib.h>
#include <sys/ptrace.h>
#include <sys/uio.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>

#ifdef __x86_64__
#define STACK_POINTER rsp
#else
#define STACK_POINTER sp
#endif

static void copy_stack(pid_t pid) {
  struct user_regs_struct registers;
  char stack[8 << 10];
  if (waitpid(pid, NULL, __WALL) < 0 ||
      ptrace(PTRACE_GETREGSET, pid, NT_PRSTATUS, &(struct iovec){&registers, sizeof registers}) < 0 ||
      process_vm_readv(pid, &(struct iovec){stack, sizeof stack}, 1,
                       &(struct iovec){(void*)registers.STACK_POINTER, sizeof stack}, 1, 0) < 0 ||
      ptrace(PTRACE_DETACH, pid, NULL, NULL) < 0) {
    err(1, "cannot copy the stack of PID %d", pid);
  }
}

int main(int argument_count, char** arguments) {
  for (char request; read(STDIN_FILENO, &request, 1) == 1;) {
    for (int index = 1; index < argument_count; ++index) {
      const pid_t pid = atoi(arguments[index]);
      if (ptrace(PTRACE_SEIZE, pid, NULL, NULL) < 0 || ptrace(PTRACE_INTERRUPT, pid, NULL, NULL) < 0)
        err(1, "cannot stop PID %d", pid);
    }
    for (int index = 1; index < argument_count; ++index) copy_stack(atoi(arguments[index]));
    if (write(STDOUT_FILENO, &request, 1) != 1) err(1, "cannot reply");
  }
}
