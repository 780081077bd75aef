#!/bin/bash
# A user attaches gdb to a rank during a `stop_for`, executes one instruction and detaches. The rank is still in the
# session's stop, and resumes at the end of the lease. With trigger=0, gdb only prints a backtrace.
# packages: gdb
. "$CASE_COMMON"
trigger=1
compile_c spin -g <<< 'volatile long step; int main(void) { for (;;) step++; }'
start_job 1 ./spin
start_session
run_tgfs write jobs/job/@all/ctl 'stop_for 5s'
expect_status 0
gdb_commands=(-ex backtrace)
# The first stepi only reports the SIGSTOP.
if ((trigger)); then gdb_commands=(-ex 'handle SIGSTOP nopass' -ex stepi -ex stepi -ex stepi); fi
run_command gdb -q -batch -p "${rank_pids[0]}" "${gdb_commands[@]}"
wait_until has_states T "${rank_pids[0]}"
poll_until 8 has_states R "${rank_pids[0]}" || fail_case "the rank is in state $(get_states "${rank_pids[0]}") after its lease"
