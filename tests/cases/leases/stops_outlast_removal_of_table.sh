#!/bin/bash
# A cleanup of /tmp removes the table of holders. A lease still expires, and `down` still ends a `stop`.
# With trigger=0 the files stay.
. "$CASE_COMMON"
trigger=1
remove_table() { if ((trigger)); then rm {/tmp,/dev/shm}/tgfs-stopped-*; fi; }
start_job 2 sleep 600
start_session
run_tgfs write jobs/job/0/ctl stop
expect_status 0
run_tgfs write jobs/job/1/ctl stop_for 3s
expect_status 0
remove_table
poll_until 30 has_states TS "${rank_pids[@]}" || fail_case "states after the lease: $(get_states "${rank_pids[@]}")"
remove_table
run_tgfs down
expect_status 0
poll_until 30 has_states SS "${rank_pids[@]}" || fail_case "states after down: $(get_states "${rank_pids[@]}")"
