#!/bin/bash
# `tgfs watch --output DEVICE` leaves the device node as it is.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir dev
mknod -m 666 dev/null c 1 3
compile_c program -g <<< 'long mutex[8]; int main(void) { for (;;) pthread_mutex_lock(mutex); }'
start_session
start_job 2 ./program
if ((trigger)); then output_path=dev/null; else output_path=report.json; fi
run_tgfs watch --after 2s --output $output_path
expect_status '[124]'
expect_equal 'type and mode of dev/null' 'character special file 666' "$(stat -c '%F %a' dev/null)"
