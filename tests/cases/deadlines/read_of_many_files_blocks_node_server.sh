#!/bin/bash
# One read of 15,000 logs of 4 KB on a healthy node is complete, and the node server stays responsive, so another
# client's `resume` succeeds meanwhile. With trigger=0 the same lines are in 1,000 logs.
# Needs a hard limit of 20,000 descriptors.
trigger=1
. "$CASE_COMMON"
mkdir logs
python3 - $((trigger ? 15000 : 1000)) << 'END'
import sys
file_count = int(sys.argv[1])
for index in range(file_count):
    with open(f"logs/{index}.log", "w") as log:
        log.write("a line of the log\n" * (230 * 15000 // file_count))
END
start_session --simulate 2 --export logs=logs
{ tgfs read nodes/@sim0:filter=count:timeout=30s/files/logs/@all > read.txt 2>&1 || true; touch read_has_ended; } &
until [[ -e read_has_ended ]]; do
  run_tgfs write jobs/sim/@all/ctl resume
  expect_status 0
done
run_command cat read.txt
expect_output '^complete'
expect_output '^line_count: 3450000$'
