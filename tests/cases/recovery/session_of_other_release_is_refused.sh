#!/bin/bash
# The roster of a crashed session has the format of another release. `up` and `down` refuse it with the remedy, and change
# neither the session nor its stopped rank. With trigger=0 the format is this release's.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_job 1 sleep 600
start_session
tgfs write jobs/job/@all/ctl stop
kill -KILL "$(get_daemon_pid login)" "$(get_daemon_pid front_end)"
cp session/roster saved_roster
if ((trigger)); then
  sed -i -E '1s/[0-9]+/0/' session/roster
  for command in up down; do
    run_tgfs "$command"
    expect_status 1
    expect_output "another release of tgfs .* end it with that release's"
    expect_equal "state after $command" T "$(get_states "${rank_pids[0]}")"
  done
  cp saved_roster session/roster
fi
run_tgfs down
wait_until has_states S "${rank_pids[0]}"
