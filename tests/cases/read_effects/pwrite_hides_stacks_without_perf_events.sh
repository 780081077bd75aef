#!/bin/bash
# perf_event_open is refused. The ranks of an MPICH job loop and write to regular files with pwrite, as HDF5
# and MPI-IO do. They never sleep, and never write to the socket of the launcher. Each has a stack.
# With trigger=0 they do not write.
# packages: libmpich-dev mpich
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
CC=mpicc.mpich compile_c solver -g -DHAS_LOG=$trigger << 'END'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
static char buffer[8192];
void iterate(void) { for (volatile int index = 0; index < 20000; index++); }
int main(void) {
  MPI_Init(0, 0);
  FILE* log_file = tmpfile();
  setvbuf(log_file, buffer, _IOFBF, sizeof buffer);
  fputs("ready\n", stderr);
  for (long step = 0;; step++) {
    iterate();
    if (HAS_LOG && step % 100 == 0) pwrite(fileno(log_file), buffer, sizeof buffer, step / 100 * sizeof buffer);
  }
}
END
mpirun.mpich -n 2 ./solver 2> errors &
wait_until has_lines 2 errors
run_command ./refuse_perf_events tgfs stacks
expect_status 0
