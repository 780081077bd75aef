#!/bin/bash
# The front end is paused for 9 s while a write with timeout=15s waits for ranks that take 9.5 s, and then serves
# another client. The relays keep the write's requests, so it is complete.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
cat > workload.json << 'END'
{"node_count": 160, "jobs": [
  {"name": "slow", "rank_count": 160, "placement": "block", "stacks": [{"ranks": "0-159", "frames": ["main"]}],
   "delays": [{"ranks": "0-159", "delay_ms": 9500}]},
  {"name": "other", "rank_count": 160, "placement": "block", "stacks": [{"ranks": "0-159", "frames": ["main"]}],
   "delays": [{"ranks": "0-159", "delay_ms": 20000}]}]}
END
start_session --workload workload.json
front_end_pid=$(get_daemon_pid front_end)
{
  sleep 0.5
  ((!trigger)) || kill -STOP "$front_end_pid"
  sleep 8.8
  tgfs read jobs/other/@all:timeout=30s/status > /dev/null &
  sleep 0.2
  kill -CONT "$front_end_pid"
} &
run_tgfs write jobs/slow/@all:timeout=15s/ctl stop
expect_output '^complete'
