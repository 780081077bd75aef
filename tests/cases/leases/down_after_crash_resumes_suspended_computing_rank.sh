#!/bin/bash
# tgfs stops a computing rank, and another program resumes it. Later the node server is killed, and another program stops the
# rank. `down` leaves it stopped. With trigger=0 the rank sleeps, as in down_resumes_external_stop_after_crash.
. "$CASE_COMMON"
trigger=1
compile_c program <<< "int main(void) { for (;;) if (!$trigger) pause(); }"
start_job 1 ./program
start_session
tgfs write jobs/job/@all/ctl stop
kill -CONT "${rank_pids[0]}"
poll_until 30 has_no_hold "$(get_daemon_pid login)" "${rank_pids[0]}" || fail_case 'the node server holds a running rank'
kill_daemon login
kill -STOP "${rank_pids[0]}"
wait_until has_states T "${rank_pids[0]}"
run_tgfs down
expect_equal 'state of the rank' T "$(get_states "${rank_pids[0]}")"
