#!/bin/bash
# `tgfs tail -f FILE | grep -m1 PATTERN` returns after the match, although the log is idle.
. "$CASE_COMMON"
trigger=1
mkdir export
echo 'ERROR: collective timeout' > export/log
start_session --simulate 1 --export "data=$PWD/export"
{ tgfs tail -f --interval 100ms data/log | grep -m1 ERROR > match; touch pipeline_exited; } &
wait_until test -s match
if ((!trigger)); then sleep 1; echo 'next line' >> export/log; fi
poll_until 10 test -e pipeline_exited || fail_case 'expected the pipeline to exit within 10 s of the match'
