#!/bin/bash
# A line is appended and the log is truncated, as by logrotate's copytruncate, between two polls of `tgfs tail -f`,
# which prints the line or reports the truncation.
. "$CASE_COMMON"
trigger=1
mkdir export
echo 'a long line that is the first' > export/log
start_session --simulate 1 --export "data=$PWD/export"
tgfs tail -f --interval 3s data/log > lines 2> diagnostics &
wait_until grep -q first lines
sleep 0.5
echo second >> export/log
if ((trigger)); then sleep 0.5; : > export/log; fi
echo third >> export/log
wait_until grep -q third lines
[[ -s diagnostics ]] || expect_equal 'lines without a diagnostic' 'first second third' "$(awk '{print $NF}' lines | xargs)"
