#!/bin/bash
# results/last on the mount is the report of the reader's latest write, also if that was a `tgfs write` and an earlier
# one went through the mount.
# user: root
(($(cut -d" " -f6 /proc/$$/stat) != 0)) || exec setsid --wait bash "$0"  # The session's leader must be in this PID namespace.
. "$CASE_COMMON"
trigger=1
start_mounted_session --simulate 4 --ranks-per-node 2
if ((trigger)); then echo resume > mnt/jobs/sim/@all/ctl; fi
kill_daemon sim1
run_tgfs write jobs/sim/@all/ctl stop
expect_status 3
run_command cat mnt/results/last
expect_output '^partial'
