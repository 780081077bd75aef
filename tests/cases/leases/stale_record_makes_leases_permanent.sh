#!/bin/bash
# A session stops a rank and crashes. A second session resumes the rank. It and a third session then take overlapping leases.
# The rank runs when both are released. With trigger=0 the first session stops nothing.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
wait_until_idle
write_command() { TGFS_SESSION=$PWD/$1 run_tgfs write jobs/job/@all/ctl "$2"; expect_status 0; }
for name in first second third; do TGFS_SESSION=$PWD/$name start_session; done
((!trigger)) || write_command first stop
TGFS_SESSION=$PWD/first kill_daemon login
write_command second resume
wait_until has_states S "${rank_pids[0]}"
write_command second 'stop_for 1h'
write_command third 'stop_for 1h'
write_command second release
write_command third release
poll_until 20 has_states S "${rank_pids[0]}" || fail_case 'the rank is stopped after the release of both leases'
