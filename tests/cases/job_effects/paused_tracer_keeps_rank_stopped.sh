#!/bin/bash
# A read of `core` has left tgfs-tracer to complete a rank's blocked write. That helper is paused, while its node server
# runs. When the pipe is drained, the rank must go on: no thread stays stopped after a read.
. "$CASE_COMMON"
trigger=1
compile_c program -g << 'END'
#include <fcntl.h>
#include <unistd.h>
char buffer[1 << 20];
int main(void) { write(1, buffer, sizeof buffer); creat("has_continued", 0644); }
END
mkfifo pipe
(wait_until test -e may_drain; cat > /dev/null) < pipe &
start_job 1 ./program > pipe
start_session
sleep 0.5
run_command bash -c 'tgfs read jobs/job/0/core > core'
expect_status 0
tracer_pid=$(awk '$1 == "TracerPid:" {print $2}' "/proc/${rank_pids[0]}/status")
if ((trigger && tracer_pid != 0)); then kill -STOP "$tracer_pid"; fi
touch may_drain
poll_until 8 test -e has_continued || run_tgfs write jobs/job/0/ctl resume
poll_until 2 test -e has_continued || fail_case "after 10 s and a \`resume\`, the rank has the state $(get_states "${rank_pids[0]}")"
