#!/bin/bash
# After a `stop` that selects the node server's child `tgfs-dwarf`, a later read of new source lines succeeds.
# timeout and never replaces it, so every later read of new source lines is partial. The stop must be refused, or a
. "$CASE_COMMON"
trigger=1
{ echo 'int main(void) {'; yes 'usleep(100000);' | head -2000; echo '}'; } | compile_c solver -g
start_job 1 ./solver
start_session
run_tgfs read jobs/job/@all:timeout=30s/stack_source
expect_status 0
((trigger == 0)) || run_tgfs write nodes/@all/proc/@all:where=command=tgfs-dwarf/ctl stop
for ((index = 0; index < 8; index++)); do
  sleep 3
  run_tgfs read jobs/job/@all/stack_source
  ((exit_status != 0)) || break
done
expect_status 0
expect_output 'main at solver.c:'
