#!/bin/bash
# Two processes append to one log. After a rotation, the first reopens the name at once and the second a little later.
# `tgfs tail -f` prints the second process's line from in between.
. "$CASE_COMMON"
trigger=1
mkdir export
exec 3>> export/log
echo start >&3
start_session --simulate 1 --export "data=$PWD/export"
tgfs tail -f data/log > lines 2>&1 &
wait_until grep -q start lines
mv export/log export/log.1
((trigger)) || echo 'second writer' >&3
echo 'first writer' >> export/log
wait_until grep -q 'first writer' lines
((!trigger)) || echo 'second writer' >&3
echo end >> export/log
wait_until grep -q end lines
poll_until 5 grep -q 'second writer' lines || fail_case "a line is missing: $(cat lines)"
