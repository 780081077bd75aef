#!/bin/bash
# The rank's seccomp filter refuses restart_syscall, as an allowlist made from a trace does. A read of `registers` does not end
# its sleep. With trigger=0 the filter allows that call.
. "$CASE_COMMON"
trigger=1
compile_c program -g -DTRIGGER="$trigger" << 'END'
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
int main(void) {
  struct sock_filter instructions[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_restart_syscall, !TRIGGER, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  struct sock_fprog filter = {4, instructions};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) return 1;
  for (;;) dprintf(1, "sleep returned %u\n", sleep(600));
}
END
start_job 1 ./program > errors
wait_until_idle
start_session
run_tgfs read jobs/job/@all/registers
expect_status 0
wait_until_idle
expect_equal 'early returns' '' "$(< errors)"
