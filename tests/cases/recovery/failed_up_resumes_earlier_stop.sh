#!/bin/bash
# A rank that a crashed local session has stopped stays stopped until `resume` or `down`, also if the next `up` fails.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_job 1 sleep 600
wait_until_idle
start_session
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
kill -KILL "$(get_daemon_pid front_end)" "$(get_daemon_pid login)"
python3 -c 'import socket, time; server = socket.create_server(("127.0.0.1", 7000)); open("is_listening", "w"); time.sleep(600)' &
wait_until has_files 1 is_listening
run_tgfs up --listen "127.0.0.1:$((trigger ? 7000 : 7001))"
expect_equal 'state of the rank' T "$(get_states "${rank_pids[0]}")"
run_tgfs down
expect_equal 'state of the rank after down' S "$(get_settled_states "${rank_pids[0]}")"
