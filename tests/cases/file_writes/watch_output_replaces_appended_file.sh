#!/bin/bash
# `tgfs watch --output /dev/fd/N N>> FILE` keeps the earlier content of FILE.
. "$CASE_COMMON"
trigger=1
compile_c program <<< 'long mutex[8]; int main(void) { for (;;) pthread_mutex_lock(mutex); }'
start_job 1 ./program
wait_until_idle
start_session
echo 'earlier report' > reports
descriptor=2
((!trigger)) || descriptor=3
run_command bash -c "tgfs watch job --after 1s --output /dev/fd/$descriptor $descriptor>> reports"
expect_status 4
expect_equal 'first line' 'earlier report' "$(head -1 reports)"
