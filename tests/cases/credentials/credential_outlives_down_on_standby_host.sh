#!/bin/bash
# The owner shares a job on the front end's host, and ends the session with `tgfs down` on the standby's host, which
# exits with 0. `tgfs down` ends a credential. Its gateway stays, and after the next `tgfs up` with the same options the
# old credential reads and stops the job again. With trigger=0 `down` runs on the front end's host.
trigger=1
. "$CASE_COMMON"
use_mock_ssh same_host
start_job 2 sleep 600
options=(--listen 127.0.0.1 --hosts n1 --standby "backup:$PWD/standby")
start_session "${options[@]}"
run_tgfs share --job job --expires 1h --allow control -o guest.tgfs
expect_status 0
down_directory=$TGFS_SESSION
if ((trigger)); then down_directory=$PWD/standby; fi
run_tgfs --session "$down_directory" down
expect_status 0
sleep 3
start_session "${options[@]}"
run_tgfs --connect guest.tgfs write jobs/job/@all/ctl stop
expect_equal "states of the ranks after the guest's stop ($output)" SS "$(get_settled_states "${rank_pids[@]}")"
