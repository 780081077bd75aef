#!/bin/bash
# After a failed symbol lookup, one read and the close of a rank's stack on the mount do not both succeed.
# user: root
. "$CASE_COMMON"
trigger=1
compile_c libsolver.so -shared -fPIC -O0 << 'END'
static void wait_for_lock(void) { for (;;) pause(); }
void run_solver(void) { wait_for_lock(); }
END
compile_c solver -L. -lsolver -Wl,-rpath,"$PWD" <<< 'int main(void) { run_solver(); }'
if ((trigger)); then truncate --size=-1024 libsolver.so; fi
start_job 1 ./solver
wait_until_idle
start_mounted_session
run_tgfs read jobs/job/@0:timeout=30s/stack
run_tgfs read jobs/job/0/stack
run_command dd if=mnt/jobs/job/0/stack bs=64K count=1 status=none
((exit_status != 0)) || expect_output 'wait_for_lock|partial'
