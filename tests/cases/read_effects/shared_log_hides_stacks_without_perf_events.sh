#!/bin/bash
# perf_event_open is refused. A rank loops and logs to its standard output, with `> log 2>&1` on tmpfs. It never sleeps, and never
# uses its socket, which stands for the launcher's. It has a stack. With trigger=0 standard error has its own file.
. "$CASE_COMMON"
trigger=1
compile_c refuse_perf_events << 'END'
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int argument_count, char** arguments) {
  struct sock_filter instructions[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_perf_event_open, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  struct sock_fprog filter = {4, instructions};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) return 1;
  return execvp(arguments[1], arguments + 1);
}
END
compile_c solver -g << 'END'
#include <stdio.h>
#include <sys/socket.h>
static char buffer[8192];
void iterate(void) { for (volatile int index = 0; index < 20000; index++); }
int main(void) {
  int sockets[2];
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  setvbuf(stdout, buffer, _IOFBF, sizeof buffer);
  for (long step = 0;; step++) {
    iterate();
    printf("step %ld has not converged, and is repeated with a smaller time step\n", step);
  }
}
END
ln -s /dev/shm/log log
stat -f -c %T /dev/shm .
if ((trigger)); then start_job 1 ./solver > log 2>&1; else start_job 1 ./solver > log 2> errors; fi
wait_until has_lines 20000 log
run_command ./refuse_perf_events tgfs stacks
expect_status 0
