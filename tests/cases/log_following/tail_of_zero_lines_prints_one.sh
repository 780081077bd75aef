#!/bin/bash
# `tgfs tail -n 0` prints nothing, also if the file lacks its last newline. With trigger=0 the file has it.
. "$CASE_COMMON"
trigger=1
mkdir export
printf 'first\nlast' > export/log
((trigger)) || echo >> export/log
start_session --simulate 1 --export "data=$PWD/export"
run_tgfs tail -n 0 data/log
expect_equal output '' "$output"
