#!/bin/bash
# Two ranks sleep in two static functions named `run_step`, and never move. One session first reads rank 0 and saves a
# report, and the next one first reads rank 1. `--compare` reports no moved rank (docs/stacks.md, Saved reports).
. "$CASE_COMMON"
trigger=1
echo 'static void run_step(void) { pause(); } void write_output(void) { run_step(); }' > output.c
compile_c program -g output.c << 'END'
static void run_step(void) { pause(); }
int main(int argument_count, char** arguments) { if (argument_count > 1) write_output(); else run_step(); }
END
start_rank 0 2 ./program
start_rank 1 2 ./program output
wait_until_idle
start_session
run_tgfs read jobs/job/0/stack
tgfs stacks job --format json > earlier.json
run_tgfs down
start_session
run_tgfs read jobs/job/$trigger/stack
run_tgfs stacks job --compare earlier.json
read_stacks --compare earlier.json
expect_status 0
reject_output ' (1 0|0 1)$'
kill "${rank_pids[@]}"
start_rank 0 2 ./program output
start_rank 1 2 ./program
wait_until_idle
run_tgfs stacks job --compare earlier.json --format json
expect_output '"moved": "0-1"'
