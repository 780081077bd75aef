#!/bin/bash
# A log is rotated twice between two polls of `tgfs tail -f`, which prints the line of the second file or reports the
# gap.
. "$CASE_COMMON"
trigger=1
mkdir export
echo first > export/log
start_session --simulate 1 --export "data=$PWD/export"
tgfs tail -f --interval 3s data/log > lines 2> diagnostics &
wait_until grep -q first lines
sleep 0.5
mv export/log export/log.2
echo second > export/log
if ((trigger)); then sleep 0.5; else wait_until grep -q second lines; fi
mv export/log export/log.1
echo third > export/log
wait_until grep -q third lines
[[ -s diagnostics ]] || expect_equal 'lines without a diagnostic' 'first second third' "$(awk '{print $NF}' lines | xargs)"
