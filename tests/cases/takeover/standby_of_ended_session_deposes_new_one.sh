#!/bin/bash
# A healthy front end keeps its confirmed groups. The standby's host is disconnected during `tgfs down`. A new session
# starts with the same key and address, and confirms a group. When the old standby returns, the new front end steps down
# for it, because it has had no standby itself. The group and the open files are lost.
# user: root
# packages: procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
trigger=1

start_primary
"${simulation[@]}"
wait_until has_counter primary nodes_up 4
start_standby
((!trigger)) || disconnect_host standby
run_command ./on_primary tgfs down
expect_status $((trigger ? 3 : 0))
has_no_process() { ! pgrep -f -- "$1" > /dev/null; }
wait_until has_no_process '--role simulation|--listen 10.0.0.1:'

start_primary
"${simulation[@]}"
wait_until has_counter primary nodes_up 4
./on_primary tgfs mkdir groups/target
./on_primary tgfs write groups/target/select jobs/sim/@0-3
connect_host standby
sleep 8
poll_until 20 has_counter primary nodes_up 4 || true
grep -h 'takes over' standby/logs/* || true
run_command ./on_primary tgfs read groups/target/@all:filter=count/status
expect_output '^complete: 4 of 4'
