#!/bin/bash
# A tool stops a rank, reads `progress`, resumes it for 0.5 s, stops it and reads `progress` again. The rank has computed
# new values in between, so `state_changed` is not `false` (docs/diagnosis.md, `progress`).
# With trigger=0 the rank runs during both reads.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O1 << 'END'
int main(void) { for (volatile double value = 0.3;;) value = 3.9 * value * (1 - value); }
END
start_job 1 ./program
start_session
for _ in 1 2; do
  if ((trigger)); then run_tgfs write jobs/job/0/ctl stop; fi
  run_tgfs read jobs/job/0/progress
  tgfs write jobs/job/0/ctl resume
  sleep 0.5
done
expect_output 'state_changed: (true|unknown)'
