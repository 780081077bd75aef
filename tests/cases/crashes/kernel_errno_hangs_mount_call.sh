#!/bin/bash
# A kernel-internal errno of a node, which a seccomp filter injects, fails the call on the mount.
# user: root
. "$CASE_COMMON"
trigger=1
compile_c inject_error -DERROR_CODE=$((trigger ? 524 : 95)) << 'END'
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int argument_count, char** arguments) {
  struct sock_filter code[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_ftruncate, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 24), BPF_JUMP(BPF_JMP | BPF_JEQ, 12345, 0, 1),  // Only this length.
      BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | ERROR_CODE), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){6, code})) return 1;
  execvp(arguments[1], arguments + 1);
}
END
mkdir export mnt
touch export/file
run_command ./inject_error tgfs up --mount mnt --simulate 1 --export "data=$PWD/export:rw"
expect_status 0
(truncate -s 12345 mnt/nodes/sim0/files/data/file || touch has_failed) &
poll_until 12 test -e has_failed && exit
caller_pid=$(pgrep -P $!)
kill -KILL "$caller_pid"
sleep 1
fail_case "truncate has not returned after 12 s; its state after SIGKILL is '$(get_states "$caller_pid")'"
