#!/bin/bash
# Without perf events, `break` is refused with the remedy, and `events` and `profile` still work.
. "$CASE_COMMON"
compile_c program -O1 << 'END'
__attribute__((noinline)) void relax_grid(void) { for (volatile int index = 0;; index++) continue; }
int main(void) { relax_grid(); }
END
start_job 1 ./program
start_session_without_perf_events
run_tgfs write jobs/job/@all/ctl break relax_grid
expect_status 3
expect_output 'EACCES.*kernel.perf_event_paranoid'
run_tgfs profile --duration 2s --format folded --timeout 30s
expect_output 'main;relax_grid [0-9]+$'
kill -STOP "${rank_pids[0]}"
run_tgfs read jobs/job/@all:timeout=30s/events
expect_output '^0: stopped$'
