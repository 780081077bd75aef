#!/bin/bash
# A job without a size stays partial after its last node's rank has exited, also after two other nodes were silent in turn.
# user: root
# packages: procps
. "$CASE_COMMON"
trigger=1
start_hosts n1 n2 n3
for rank in 0 1 2; do ./mock_ssh "n$((rank + 1))" "PMI_JOBID=job PMI_RANK=$rank exec sleep 60$rank" & sleep 0.05; done
wait_until_idle
start_session --hosts n1,n2,n3 --network 127.0.0.0/8
run_tgfs read jobs/job/@all/stack
expect_output '^complete: 3 of 3'
kill "$(pgrep -xf 'sleep 602')"
for node in n1 n2; do
  ((trigger)) || break
  daemon_pid=$(pgrep -f "^[^ ]*tgfsd .*--name=$node")
  kill -STOP "$daemon_pid"
  run_tgfs read jobs/job/@all:timeout=1s/stack
  kill -CONT "$daemon_pid"
  sleep 1
  run_tgfs status --wait 10s
  expect_status 0
done
run_tgfs read jobs/job/@all/stack
expect_output 'missing_members: 2'
