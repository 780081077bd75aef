#!/bin/bash
# tgfs stops a rank. Another program resumes it, and a second later stops it again, as a scheduler's suspend does.
# `down` leaves that program's stop in place.
. "$CASE_COMMON"
trigger=1
compile_c spin <<< 'int main(void) { for (;;); }'
start_job 2 ./spin
start_session
run_tgfs write "jobs/job/@$((!trigger))-1/ctl" stop
expect_status 0
for _ in {1..100}; do tgfs read jobs/job/1/registers > /dev/null; done
kill -CONT "${rank_pids[0]}"
sleep 1
kill -STOP "${rank_pids[0]}"
wait_until has_states T "${rank_pids[0]}"
run_tgfs down
expect_equal "state of the rank after <$output>" T "$(get_states "${rank_pids[0]}")"
poll_until 5 has_states R "${rank_pids[1]}" || fail_case 'rank 1, which only the session stopped, is still stopped'
