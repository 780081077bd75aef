#!/bin/bash
# A write to one rank's `ctl` that the rank has applied is not reported as an error, which makes a caller repeat it. It
# may be refused instead. Here a node without any rank of the PyTorch job is down.
# user: root
# packages: fuse3
. "$CASE_COMMON"
trigger=1

compile_c rank << 'END'
#include <signal.h>
#include <unistd.h>
static void log_signal(int number) { write(1, "signal\n", 7); }
int main(void) { signal(SIGUSR1, log_signal); for (;;) pause(); }
END
start_torch_rank 0 1 ./rank > signals
start_mounted_session
unshare --pid --fork --mount-proc tgfsd --role node --name other > /dev/null &
wait_until tgfs read nodes/other/system/version
job=$(tgfs ls jobs)

((!trigger)) || { kill -KILL "$(< "/proc/$!/task/$!/children")"; wait_until is_daemon_absent other; }
success_count=0
for _ in 1 2; do
  if echo signal USR1 > "mnt/jobs/${job%/}/0/ctl"; then success_count=1; break; fi
  sleep 0.2
done
sleep 0.3
expect_equal 'signals, with one retry after an error' "$success_count" "$(wc -l < signals)"
