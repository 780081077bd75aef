#!/bin/bash
# A rank runs under a slow `strace`. If `stop_for` is `ok`, the rank makes no progress during the lease.
# packages: strace
. "$CASE_COMMON"
trigger=1
compile_c worker << 'END'
#include <fcntl.h>
#include <unistd.h>
int main(void) {
  int descriptor = open("counter", O_WRONLY | O_CREAT, 0644);
  for (long count = 0;; count++) pwrite(descriptor, &count, sizeof count, 0);
}
END
start_job 1 ./worker
wait_until test -s counter
((!trigger)) || { strace -o /dev/null -e inject=pwrite64:delay_enter=5000 -p "${rank_pids[0]}" &
  wait_until grep -q 'TracerPid:.[1-9]' "/proc/${rank_pids[0]}/status"; }
start_session
for _ in {1..10}; do
  run_tgfs write jobs/job/@all:timeout=300ms/ctl 'stop_for 10s'
  if ((exit_status == 0)); then
    first_count=$(od -An -td8 counter); sleep 0.1
    expect_equal 'progress counter of the rank during a confirmed lease' "$first_count" "$(od -An -td8 counter)"
  fi
  run_tgfs write jobs/job/@all/ctl resume
done
