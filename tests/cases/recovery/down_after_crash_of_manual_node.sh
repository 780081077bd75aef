#!/bin/bash
# A manually started node server on the front end's host stops a rank and is killed. `tgfs down` resumes the rank.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 100
tgfsd --role front_end --detach
tgfsd --role node --detach
tgfs status --wait 10s
wait_until tgfs read jobs/job/0/status
tgfs write jobs/job/@all/ctl stop
if ((trigger)); then kill_daemon login; fi
run_tgfs down
poll_until 3 has_states S "${rank_pids[0]}" || fail_case "expected state S after down, got $(get_states "${rank_pids[0]}"): $output"
