#!/bin/bash
# shellcheck disable=SC2030,SC2031
# All daemons of a hand-started session are killed, and its directory stays. A new session has another directory and
# key, the same fixed port, and stops a rank. `tgfs down` in the old directory must leave the new session and its stop
# alone.
. "$CASE_COMMON"
trigger=1
# Usage: start_manual_session DIRECTORY PORT
start_manual_session() {
  tgfsd --role front_end --session "$1" --listen "127.0.0.1:$2" --detach
  tgfsd --role node --session "$1" --detach
  tgfs status --session "$1" --wait 10s > /dev/null
}
start_job 1 sleep 600
start_manual_session old 7000
kill -KILL $(export TGFS_SESSION=old; get_daemon_pid login; get_daemon_pid front_end)
sleep 0.5
start_manual_session "$TGFS_SESSION" $((trigger ? 7000 : 7001))
tgfs write jobs/job/@all/ctl stop
run_tgfs down --session old
run_tgfs read jobs/job/@all:filter=count/status
expect_equal "state of the stopped rank, and first word of <$output>" 'T complete:' "$(get_states "${rank_pids[0]}") ${output%% *}"
