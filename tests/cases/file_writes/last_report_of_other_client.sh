#!/bin/bash
# A shell's `stop` on the mount fails with EIO, and it reads results/last, as docs/namespace.md shows. Another client
# has written in between, so the shell gets that client's `complete` report. It must get its own report or an error.
# user: root
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
start_mounted_session --simulate 4 --ranks-per-node 2
kill_daemon sim1
if echo stop > mnt/jobs/sim/@0-3/ctl; then fail_case 'setup: the write without ranks 2-3 succeeded'; fi
if ((trigger)); then setsid --wait tgfs write nodes/sim2/proc/@all/ctl resume; fi
run_command cat mnt/results/last
reject_output '^complete'
((exit_status != 0)) || expect_output '^partial'
