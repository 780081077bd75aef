#!/bin/bash
# Without perf events, a rank keeps making large writes to a blocking pipe, none of which sleeps. Any one could, and an
# interrupt would shorten it, so tgfs does not stop the rank. With trigger=0 the pipe is nonblocking.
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
compile_c program -g -O1 -DPIPE_FLAGS="$((trigger ? 0 : 2048))" << 'END'
#include <fcntl.h>
#include <unistd.h>
static char buffer[1 << 15];
int main(void) {
  int descriptors[2];
  pipe2(descriptors, PIPE_FLAGS);
  for (close(creat("ready", 0644));; read(descriptors[0], buffer, sizeof buffer)) {
    for (volatile int step = 0; step < 100000; step++);
    write(descriptors[1], buffer, sizeof buffer);
  }
}
END
start_job 1 ./program
wait_until test -e ready
run_command ./refuse_perf_events tgfs up
expect_status 0
run_tgfs read jobs/job/@0:timeout=3s/stack
if ((trigger)); then expect_output ETIMEDOUT; else expect_status 0; fi
