#!/bin/bash
# `field` takes files of any size, also with `filter=top`. With trigger=0 the filter is `max`.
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
