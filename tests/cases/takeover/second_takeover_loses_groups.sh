#!/bin/bash
# A front end that has stepped down takes over again with its state if its successor is lost. The primary's host is
# paused until the standby has taken over, whose host is then lost. The primary wakes up, steps down, and takes over
# again. Its exit has erased the handles from its journal, so all named groups and open files are lost.
# user: root
# packages: procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/front_end_hosts.sh"
trigger=1

start_primary
"${simulation[@]}"
start_standby
./on_primary tgfs mkdir groups/hang
./on_primary tgfs write groups/hang/select jobs/sim/@0-3
sleep 0.5

primary_pids=$(list_front_end_pids 10.0.0.1)
kill -STOP $primary_pids
wait_until has_counter standby takeovers 1
wait_until has_counter standby nodes_up 4
((trigger)) || { kill -CONT $primary_pids; wait_until has_counter standby standbys 1; }
disconnect_host standby
kill -CONT $primary_pids 2> /dev/null || true
wait_until has_counter primary takeovers 2
wait_until has_counter primary nodes_up 4
grep -h 'is lost' primary/logs/* || true
run_command ./on_primary tgfs read groups/hang/@all:filter=count/status
expect_output '^complete: 4 of 4 members ok'
