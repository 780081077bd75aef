#!/bin/bash
# A rank clears its dumpable flag with prctl, as libraries that hold keys do, and later dies of SIGSEGV. Linux shows the
# exit code of such a zombie as 0 in /proc/PID/stat. `events` must not report `exited 0`, and `watch` must not report a
# successful end with exit status 0. An event without a status is accepted.
. "$CASE_COMMON"
trigger=1
ulimit -c 0
compile_c program -g -DTRIGGER="$trigger" << 'END'
#include <stdlib.h>
#include <sys/prctl.h>
#include <unistd.h>
void wait_for_file(const char* path) { while (access(path, F_OK)) usleep(10000); }
int main(void) {
  wait_for_file("is_watched");
  if (TRIGGER) prctl(PR_SET_DUMPABLE, 0);
  wait_for_file("may_end");
  if (atoi(getenv("PMI_RANK")) == 1) *(volatile int*)0 = 1;
}
END
# The launcher reaps its ranks 1 s after their exits, as one that polls does.
python3 - > wait_statuses << 'END' &
import os, time
pids = [os.spawnve(os.P_NOWAIT, "./program", ["./program"], dict(os.environ, PMI_JOBID="job", PMI_RANK=str(rank), PMI_SIZE="2"))
        for rank in range(2)]
while not os.path.exists("may_end"): time.sleep(0.01)
time.sleep(1)
print(*(os.waitpid(pid, 0)[1] for pid in pids))
END
start_session
wait_until tgfs read jobs/job/@0-1/status > /dev/null
timeout 40 tgfs events job > events.log 2>&1 &
events_pid=$!
timeout 40 tgfs watch job > watch.log 2>&1 &
watch_pid=$!
sleep 2
touch is_watched
sleep 1
touch may_end
wait "$events_pid" || true
watch_status=0
wait "$watch_pid" || watch_status=$?
wait_until test -s wait_statuses
expect_equal 'wait statuses of the ranks' '0 11' "$(< wait_statuses)"
output="$(cat events.log watch.log; echo "exit status of watch: $watch_status")"
echo "$output"
reject_output '^(0-1|1): exited 0'
expect_output 'exit status of watch: [16]|status of some ranks is unknown'
