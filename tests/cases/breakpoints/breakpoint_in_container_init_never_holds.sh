#!/bin/bash
# A rank is PID 1 of its own PID namespace, as in a container. After an `ok` `break solve`, a call of `solve` must hold
# it. A refusal of the command is accepted.
# user: root
. "$CASE_COMMON"
trigger=1
compile_c program -g << 'END'
#include <fcntl.h>
#include <unistd.h>
void solve(void) { creat("has_continued", 0644); }
int main(void) { creat("ready", 0644); while (access("may_call", F_OK)) usleep(10000); solve(); for (;;) pause(); }
END
options=()
if ((trigger)); then options=(--pid); fi
unshare "${options[@]}" --fork env PMI_JOBID=job PMI_RANK=0 PMI_SIZE=1 ./program &
wait_until test -e ready
start_session
run_tgfs write jobs/job/@0/ctl break solve
((exit_status == 0)) || exit 0
touch may_call
sleep 2
run_tgfs read jobs/job/0/status
[[ ! -e has_continued ]] || fail_case 'the rank has run through `solve` without a hold'
expect_output '^state: stopped'
