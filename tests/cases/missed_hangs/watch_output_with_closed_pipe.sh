#!/bin/bash
# `tgfs watch` prints the report and exits with status 4 for a hung job, also if the reader of `--output` has exited.
. "$CASE_COMMON"
trigger=1
compile_c program <<< 'long mutex[8]; int main(void) { for (;;) pthread_mutex_lock(mutex); }'
start_job 1 ./program
wait_until_idle
start_session
reader='cat > report.json'
((!trigger)) || reader=true
run_command bash -c "tgfs watch job --after 1s --output >($reader); exit"
expect_status 4
expect_output '^hung'
