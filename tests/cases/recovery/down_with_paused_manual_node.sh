#!/bin/bash
# A manually started node server on the front end's host is paused. `tgfs down` ends it, and resumes its rank.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 100
tgfsd --role front_end --detach
tgfsd --role node --detach
tgfs status --wait 10s
wait_until tgfs read jobs/job/0/status
tgfs write jobs/job/@all/ctl stop
server_pid=$(get_daemon_pid login)
if ((trigger)); then pause_daemon login; fi
run_tgfs down
poll_until 3 has_states S "${rank_pids[0]}" || fail_case "expected state S after down, got $(get_states "${rank_pids[0]}"): $output"
has_exited() { [[ ! -e /proc/$server_pid ]] || has_states Z "$server_pid"; }
poll_until 10 has_exited || fail_case "the node server is in state $(get_states "$server_pid") after down"
