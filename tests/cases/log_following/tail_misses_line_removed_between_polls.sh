#!/bin/bash
# A line is appended, and the log is truncated to its earlier size before the next poll of `tgfs tail -f`, which prints the
# line or reports the truncation. With trigger=0 there is no truncation.
# expected_failure: race
. "$CASE_COMMON"
trigger=1
mkdir export
echo first > export/log
start_session --simulate 1 --export data=export
tgfs tail -f --interval 1s data/log > lines 2> diagnostics &
wait_until grep -q first lines
echo second >> export/log
if ((trigger)); then truncate -s 6 export/log; fi
echo third >> export/log
wait_until grep -q third lines
[[ -s diagnostics ]] || check_known_issue expect_equal 'lines without a diagnostic' 'first second third' "$(awk '{print $NF}' lines | xargs)"
