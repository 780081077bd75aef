#!/bin/bash
# perf_event_open is refused. A Python rank computes, a heartbeat thread wakes every 0.1 s, and a blocking socket is open
# but never used. The diagnosis has evidence of the rank. With trigger=0 there is no socket.
# timeout: 180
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
cat > program.py << 'END'
import socket, sys, threading, time
def run_heartbeat():
    while True: time.sleep(0.1)
sockets = socket.socketpair() if sys.argv[1] == "1" else None
threading.Thread(target=run_heartbeat).start()
while True: pass
END
start_job 1 python3 program.py "$trigger"
run_command ./refuse_perf_events tgfs up
sleep 1
for _ in {1..5}; do
  run_tgfs diagnose job
  expect_output ' samples in '
  reject_output 'gave no evidence'
done
