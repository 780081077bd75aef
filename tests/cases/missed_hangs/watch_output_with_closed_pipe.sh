#!/bin/bash
# `tgfs watch` prints the report and exits with status 4 for a hung job, also if the reader of `--output` has exited.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
wait_until_idle
kill -STOP "${rank_pids[0]}"
start_session
reader='cat > report.json'
((!trigger)) || reader=true
run_command bash -c "tgfs watch job --after 1s --output >($reader); exit"
expect_status 4
expect_output '^hung'
