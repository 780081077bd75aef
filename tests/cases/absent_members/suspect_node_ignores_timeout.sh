#!/bin/bash
# A node that responds well within an operation's `timeout` contributes. A node server pauses for 8 s. A read with
# `timeout=60s` that starts after 6 s skips it at once, and labels its ranks absent.
. "$CASE_COMMON"
trigger=1

start_session --simulate 4
node_pid=$(get_daemon_pid sim3)
kill -STOP "$node_pid"
((!trigger)) || wait_until is_daemon_absent sim3
{ sleep 2; kill -CONT "$node_pid"; } &
run_tgfs read jobs/sim/@all:timeout=60s:filter=count/status
expect_output '^complete'
