#!/bin/bash
# A rank is in vfork (state D) for 3 s, so `stop` is unknown, and takes effect later. Another program then resumes the rank,
# and a second later stops it. `down` leaves that stop in place. With trigger=0 the `stop` is confirmed.
. "$CASE_COMMON"
trigger=1
compile_c program -DDELAY=$((trigger ? 4 : 0)) <<< 'int main(void) { if (!vfork()) { sleep(DELAY); _exit(0); } for (;;); }'
start_session
start_job 1 ./program
sleep 0.3
run_tgfs write "nodes/login/proc/${rank_pids[0]}/ctl" stop
wait_until has_states T "${rank_pids[0]}"
sleep 0.2
kill -CONT "${rank_pids[0]}"
sleep 1
kill -STOP "${rank_pids[0]}"
wait_until has_states T "${rank_pids[0]}"
run_tgfs down
sleep 0.3
expect_equal 'state after down' T "$(get_states "${rank_pids[0]}")"
