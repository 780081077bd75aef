#!/bin/bash
# `tgfs watch` and `tgfs top` run on the standby's host. The front end's host is lost together with the top relays, so
# the takeover takes about 12 s. Both commands carry on through a replacement. They exit with 1 at their first timeout.
# With trigger=0 the relays stay, and the takeover takes 2 s.
trigger=1
. "$CASE_COMMON"
use_mock_ssh same_host
start_session --listen 127.0.0.1 --simulate 4 --ranks-per-node 1 --fan-out 2 --standby "backup:$PWD/standby"
front_end_pid=$(get_daemon_pid front_end)
lost_pids=("$(awk '$1 == "PPid:" {print $2}' "/proc/$front_end_pid/status")" "$front_end_pid")
if ((trigger)); then lost_pids+=($(tgfs topology | awk '$2 == "relay" && $5 == "front_end" {print $4}')); fi
export TGFS_SESSION=$PWD/standby
(status=0; tgfs top sim -n 1000 --interval 1s > /dev/null || status=$?; echo "$status" > top_status) &
(sleep 3; kill -STOP "${lost_pids[@]}") &
run_tgfs watch sim --after 10s --exit-on stalled
has_taken_over() { tgfs status 2> /dev/null | grep -q 'takeovers: 1'; }
wait_until has_taken_over
expect_status '[45]'
[[ ! -e top_status ]] || fail_case "expected a running top, got exit status $(< top_status)"
