#!/bin/bash
# A plain `tgfs up` continues a crashed single-host session with its saved options, such as --export, also if the roster
# has the format of an earlier release. It does not start a different session in its place.
. "$CASE_COMMON"
trigger=1
mkdir data
echo content > data/file
start_session --export "data=$PWD/data"
kill -KILL "$(get_daemon_pid front_end)"
((!trigger)) || echo 'tgfs roster 3' > session/roster
start_session
run_tgfs read nodes/@all/files/data/file
expect_status 0
expect_output content

run_tgfs down
echo '{"node_count": 3, "jobs": []}' > workload.json
start_session --workload workload.json
kill -KILL "$(get_daemon_pid front_end)"
((!trigger)) || echo 'tgfs roster 3' > session/roster
start_session
expect_output '3 of 3 nodes up'
