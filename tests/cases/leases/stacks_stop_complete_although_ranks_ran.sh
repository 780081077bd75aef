#!/bin/bash
# While `tgfs stacks --stop` samples, another client resumes the rank for 0.5 s and stops it again. Some samples are of a
# running rank, so the result is partial. With trigger=0 the other client does not stop the rank again.
. "$CASE_COMMON"
trigger=1
compile_c program -O0 << 'END'
#include <fcntl.h>
#include <unistd.h>
void wait_in_first_phase(void) { creat("ready", 0600); while (access("advance", F_OK)) usleep(10000); }
void wait_while_running(void) { creat("running", 0600); while (access("finish", F_OK)) usleep(10000); }
void wait_in_last_phase(void) { creat("finished", 0600); for (;;) pause(); }
int main(void) { wait_in_first_phase(); wait_while_running(); wait_in_last_phase(); }
END
start_job 1 ./program
wait_until test -e ready
start_session
tgfs stacks job --stop --samples 30 --interval 100ms > report 2>&1 &
tool_pid=$!
wait_until has_states T "${rank_pids[0]}"
touch advance
tgfs write jobs/job/@all/ctl resume
wait_until test -e running
sleep 0.5
touch finish
wait_until test -e finished
((!trigger)) || tgfs write jobs/job/@all/ctl stop
wait "$tool_pid" || exit_status=$?
output=$(< report)
if has_output wait_while_running; then expect_status 3; fi
