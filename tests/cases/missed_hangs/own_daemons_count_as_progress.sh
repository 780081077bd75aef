#!/bin/bash
# In the shell of `srun --pty bash`, a user starts a program in the background, which deadlocks, and runs `tgfs up`. The
# daemons have the task's variables, but are not the rank's work: the job is `hung`, as in 0.3.0.
# With trigger=0 the session is started outside the task.
. "$CASE_COMMON"
trigger=1
compile_c solver -g << 'END'
#include <fcntl.h>
#include <unistd.h>
int main(void) { creat("ready.solver", 0644); for (;;) pause(); }
END
((trigger)) || start_session
start_job 1 bash -c "./solver & ((!$trigger)) || tgfs up; : > ready.shell; wait"
wait_until has_files 2 'ready.*'
run_tgfs diagnose job
expect_output '^hung'
