#!/bin/bash
# During a session, a program is rebuilt with only a function renamed, which keeps its build ID. The new job shows the new name.
# With trigger=0 it is built with -g.
. "$CASE_COMMON"
trigger=1
start_session
for job_name in sea ice; do
  compile_c program "-g$((trigger ? 0 : 2))" <<< "void solve_$job_name(void) { pause(); } int main(void) { solve_$job_name(); }"
  start_job 1 ./program
  wait_until_idle
  read_stacks --timeout 30s
  expect_output "solve_$job_name"
done
