#!/bin/bash
# `field` takes files of any size. With `filter=top` the node keeps the whole file, so a file above 64 MiB fails with
# EFBIG although the field is in its first line. With trigger=0 the filter is `max`.
# expected_failure: strict
trigger=1
. "$CASE_COMMON"
mkdir data
{ echo 'step: 4711'; seq 10000000; } > data/log
start_session --simulate 1 --export data=data
filter=max
if ((trigger)); then filter=top; fi
run_tgfs read "nodes/@all:filter=$filter:field=step/files/data/log"
expect_status 0
expect_output 4711
