#!/bin/bash
# A report that `tgfs watch` calls saved can be loaded, also if `--output` is the file of its standard output.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
wait_until_idle
kill -STOP "${rank_pids[0]}"
start_session
path=report.json stream_path=report.txt
((!trigger)) || path=/dev/fd/1 stream_path=report.json
run_command bash -c "tgfs watch job --after 1s --output $path > $stream_path"
expect_output 'saved the report'
run_tgfs stacks --load report.json
expect_output '^hung'
