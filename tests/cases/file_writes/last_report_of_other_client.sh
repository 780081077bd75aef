#!/bin/bash
# results/last is the reader's own latest report, also after another client's write.
# user: root
. "$CASE_COMMON"
trigger=1
start_mounted_session --simulate 4 --ranks-per-node 2
kill_daemon sim1
if echo stop > mnt/jobs/sim/@0-3/ctl; then fail_case 'setup: the write without ranks 2-3 succeeded'; fi
if ((trigger)); then setsid --wait tgfs write nodes/sim2/proc/@all/ctl resume; fi
run_command cat mnt/results/last
reject_output '^complete'
((exit_status != 0)) || expect_output '^partial'
