#!/bin/bash
# A log is rotated twice while its node server is down, and one writer still appends to the first file. `tgfs tail -f`
# prints the second file's line or reports the gap. With trigger=0 there is no such writer.
. "$CASE_COMMON"
trigger=1
mkdir export
echo first > export/log
start_session --simulate 1 --export "data=$PWD/export"
tgfs tail -f --interval 100ms data/log > lines 2>&1 &
wait_until grep -q first lines
kill_daemon sim0
mv export/log export/log.2
echo second > export/log
mv export/log export/log.1
echo third > export/log
sleep 0.05
((!trigger)) || echo late >> export/log.2
tgfs sim start sim0
wait_until grep -q third lines
grep -Eq 'second|may be missing' lines || fail_case "a line is missing: $(cat lines)"
