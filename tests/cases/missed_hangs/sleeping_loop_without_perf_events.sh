#!/bin/bash
# A rank polls for a file that never appears, and perf_event_open is refused. The job is `stalled`.
# With trigger=0 it is allowed.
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
compile_c program -g -O1 << 'END'
#include <fcntl.h>
#include <unistd.h>
int main(void) { for (creat("ready", 0644); access("absent", F_OK);) usleep(50000); }
END
if ((trigger)); then ./refuse_perf_events tgfs up; else start_session; fi
start_job 1 ./program
wait_until has_files 1 ready
run_tgfs diagnose
expect_output '^stalled'
expect_output '^Suspect 1  \[1 rank: 0\]'
