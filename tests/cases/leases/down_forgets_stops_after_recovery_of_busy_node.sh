#!/bin/bash
# The hard `ulimit -n` is 1024, and the node has 304 ranks, of which the session has stopped 4. After a crash of the
# daemons and `tgfs up`, `tgfs down` must resume those 4, even if the new node server lacked descriptors at its start.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
((!trigger)) || ulimit -n 1024
start_job 4 sleep 600
wait_until_idle
start_session
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
job_name=other_job
start_job 300 sleep 600
wait_until_idle
# The takeover races with the node server's first scan of the ranks.
for _ in {1..6}; do
  kill -KILL "$(get_daemon_pid login)" "$(get_daemon_pid front_end)"
  start_session
done
run_tgfs down
expect_status 0
poll_until 2 has_states SSSS "${rank_pids[@]:0:4}" || fail_case "states after down: $(get_states "${rank_pids[@]:0:4}")"
