#!/bin/bash
# A report that `tgfs watch` calls saved can be loaded, also if `--output` is the file of its standard output.
. "$CASE_COMMON"
trigger=1
compile_c program <<< 'long mutex[8]; int main(void) { for (;;) pthread_mutex_lock(mutex); }'
start_job 1 ./program
wait_until_idle
start_session
path=report.json stream_path=report.txt
((!trigger)) || path=/dev/fd/1 stream_path=report.json
run_command bash -c "tgfs watch job --after 1s --output $path > $stream_path"
expect_output 'saved the report'
run_tgfs stacks --load report.json
expect_output '^hung'
