#!/bin/bash
# A computing rank has a lease. Another program resumes it, lets it compute, and stops it again. The node server then crashes.
# The rank stays stopped. With trigger=0 the rank sleeps instead.
. "$CASE_COMMON"
trigger=1
compile_c program <<< "int main(void) { for (;;) if (!$trigger) pause(); }"
start_job 1 ./program
start_session
tgfs write jobs/job/@all/ctl 'stop_for 1h'
kill -CONT "${rank_pids[0]}"
poll_until 30 has_no_hold "$(get_daemon_pid login)" "${rank_pids[0]}" || fail_case 'the node server holds a running rank'
kill -STOP "${rank_pids[0]}"
wait_until has_states T "${rank_pids[0]}"
kill_daemon login
expect_equal 'state of the rank' T "$(get_states "${rank_pids[0]}")"
