#!/bin/bash
# A session stops a computing rank, and a second session resumes it. It and a third session then take overlapping leases.
# The rank runs when both are released. With trigger=0 the first session stops nothing.
. "$CASE_COMMON"
trigger=1
compile_c program <<< 'int main(void) { for (;;); }'
start_job 1 ./program
write_command() { TGFS_SESSION=$PWD/$1 run_tgfs write jobs/job/@all/ctl "$2"; expect_status 0; }
for name in first second third; do TGFS_SESSION=$PWD/$name start_session; done
((!trigger)) || write_command first stop
write_command second resume
wait_until has_states R "${rank_pids[0]}"
write_command second 'stop_for 1h'
write_command third 'stop_for 1h'
write_command second release
write_command third release
poll_until 20 has_states R "${rank_pids[0]}" || fail_case 'the rank is stopped after the release of both leases'
