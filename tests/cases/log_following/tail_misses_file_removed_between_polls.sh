#!/bin/bash
# A log is rotated, and its successor is removed before the next poll of `tgfs tail -f`, which prints that file's line or
# reports the gap. With trigger=0 the successor is renamed.
. "$CASE_COMMON"
trigger=1
mkdir export
echo first > export/log
start_session --simulate 1 --export data=export
tgfs tail -f --interval 1s data/log > lines 2> diagnostics &
wait_until grep -q first lines
sleep 0.2  # The acknowledgement of the first line also looks up the path.
mv export/log export/log.2
echo second > export/log
if ((trigger)); then rm export/log; else mv export/log export/log.1; fi
echo third > export/log
wait_until grep -q third lines
[[ -s diagnostics ]] || expect_equal 'lines without a diagnostic' 'first second third' "$(awk '{print $NF}' lines | xargs)"
