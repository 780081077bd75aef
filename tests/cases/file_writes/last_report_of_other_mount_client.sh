#!/bin/bash
# results/last on the mount is the latest report of the reader's process session, also after another session has
# written through the mount.
# user: root
. "$CASE_COMMON"
trigger=1
start_mounted_session --simulate 4 --ranks-per-node 2
kill_daemon sim1
if echo stop > mnt/jobs/sim/@0-3/ctl; then fail_case 'setup: the write without ranks 2-3 succeeded'; fi
if ((trigger)); then setsid --wait bash -c 'echo resume > mnt/nodes/sim2/proc/@all/ctl'; fi
run_command cat mnt/results/last
expect_output '^partial'
