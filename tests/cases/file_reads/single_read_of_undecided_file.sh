#!/bin/bash
# A rank's library has lost its section table, so tgfs read gives the rank's stack with offsets and exit status 3. On
# the mount, one read(2) and the close return the same unlabeled text with success. The read must fail, or the text must
# be labeled partial.
# user: root
# expected_failure: strict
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
