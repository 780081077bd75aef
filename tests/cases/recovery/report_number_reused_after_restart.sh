#!/bin/bash
# A `stop` is partial, and its report is results/N. After a crash of the front end and `tgfs up`, results/N is never
# the report of another write.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_session --simulate 2
kill_daemon sim1
for _ in {1..5}; do tgfs write jobs/sim/@0/ctl mark first > /dev/null || true; done
run_tgfs write jobs/sim/@all:format=json/ctl stop
expect_status 3
operation_number=$(grep -Eo '"operation": ?[0-9]+' <<< "$output" | grep -Eo '[0-9]+')
if ((trigger)); then kill -KILL "$(get_daemon_pid front_end)"; sleep 0.3; run_tgfs up; fi
tgfsd --role simulation --simulate 2 --daemons sim1 --detach
tgfs status --wait 10s > /dev/null
python3 - << 'END'
import os, tgfs
with tgfs.Session() as session, session.open("jobs/sim/@all/ctl", os.O_RDWR) as control:
    for _ in range(40):
        control.write("mark second")
END
run_tgfs read "results/$operation_number"
reject_output '"status": ?"complete"'
