#!/bin/bash
# `tgfs watch --output /dev/fd/N N>> FILE` keeps the earlier content of FILE.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
wait_until_idle
kill -STOP "${rank_pids[0]}"
start_session
echo 'earlier report' > reports
descriptor=2
((!trigger)) || descriptor=3
run_command bash -c "tgfs watch job --after 1s --output /dev/fd/$descriptor $descriptor>> reports"
expect_status 4
expect_equal 'first line' 'earlier report' "$(head -1 reports)"
