#!/bin/bash
# tgfs stops a rank. Its node server is paused for 1 s, during which another program resumes the rank and stops it again.
# `down` leaves that program's stop in place. With trigger=0 the node server is not paused.
. "$CASE_COMMON"
trigger=1
compile_c spin <<< 'int main(void) { for (;;); }'
start_job 1 ./spin
start_session
server_pid=$(get_daemon_pid login)
run_tgfs write jobs/job/@all/ctl stop
sleep 0.1
if ((trigger)); then kill -STOP "$server_pid"; fi
kill -CONT "${rank_pids[0]}"; sleep 0.8; kill -STOP "${rank_pids[0]}"
wait_until has_states T "${rank_pids[0]}"
kill -CONT "$server_pid"
sleep 0.5
run_tgfs down
expect_status $((trigger ? 3 : exit_status))
sleep 0.3
expect_equal 'state after down' T "$(get_states "${rank_pids[0]}")"
