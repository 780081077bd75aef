#!/bin/bash
# An earlier copy of a log, as from copytruncate, is beside it. After one rotation, `tgfs tail -f` has printed every line, and
# reports no loss. With trigger=0 there is no copy.
. "$CASE_COMMON"
trigger=1
mkdir export
echo zero > export/log
start_session --simulate 1 --export "data=$PWD/export"
if ((trigger)); then cp -p export/log export/log.20270108; fi
echo first >> export/log
tgfs tail -f --interval 100ms data/log > lines 2>&1 &
wait_until grep -q first lines
# The next poll is in a later clock tick than the copy.
echo more >> export/log
wait_until grep -q more lines
mv export/log export/log.1
echo second > export/log
wait_until grep -q second lines
run_command cat lines
reject_output 'may be missing'
