#!/bin/bash
# The record of a leased rank is removed from /tmp, and its node server is killed right afterwards. The lease ends at
# once if the node server dies, so the rank must run again.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
start_session
node_server_pid=$(get_daemon_pid login)
run_tgfs write jobs/job/0/ctl stop_for 3s
expect_status 0
sleep 0.3
if ((trigger)); then rm {/tmp,/dev/shm}/tgfs-stopped-*; fi
kill -KILL "$node_server_pid"
poll_until 8 has_states S "${rank_pids[0]}" || fail_case 'the rank is still stopped 5 s after the expiry of its lease'
