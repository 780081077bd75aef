#!/bin/bash
# `tgfs tail -f FILE | grep -m1 PATTERN` does not return after the match while the log is idle, as that of a hung job
# is. tgfs detects the closed pipe only at its next write, whereas GNU tail exits. Breaks docs/tools.md, tail, only by
# analogy ("as `tail -F` does"); no promise covers the exit.
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
mkdir export
echo 'ERROR: collective timeout' > export/log
start_session --simulate 1 --export "data=$PWD/export"
{ tgfs tail -f --interval 100ms data/log | grep -m1 ERROR > match; touch pipeline_exited; } &
wait_until test -s match
if ((!trigger)); then sleep 1; echo 'next line' >> export/log; fi
poll_until 10 test -e pipeline_exited || fail_case 'expected the pipeline to exit within 10 s of the match'
