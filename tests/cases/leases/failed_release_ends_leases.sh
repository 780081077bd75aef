#!/bin/bash
# A group has a lease on a rank that another program has stopped. A `release` that fails with EMFILE has no effect, so `renew`
# then succeeds. With trigger=0 there is no `release`.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
wait_until_idle
kill -STOP "${rank_pids[0]}"
wait_until has_states T "${rank_pids[0]}"
start_session
server_pid=$(get_daemon_pid login)
tgfs mkdir groups/ranks
tgfs write groups/ranks/select jobs/job/@all
tgfs write groups/ranks/@all/ctl 'stop_for 1h'
if ((trigger)); then
  prlimit --pid "$server_pid" --nofile=3:
  run_tgfs write groups/ranks/@all:timeout=30s/ctl release
  expect_output EMFILE
  prlimit --pid "$server_pid" --nofile=1024:
fi
run_tgfs write groups/ranks/@all/ctl 'renew 1h'
expect_status 0
