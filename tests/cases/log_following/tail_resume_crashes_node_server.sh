#!/bin/bash
# `tgfs tail -f` follows a log and its rotated file. While the node server is down, the log is removed and a writer
# appends 400 KB to the rotated file. When the log appears again, the restarted node server stays up and tail prints the
# new lines. With trigger=0 the writer appends only 10 lines.
. "$CASE_COMMON"
trigger=1
mkdir export archive
echo start > export/log
start_session --simulate 1 --export "data=$PWD/export"
tgfs tail -f --interval 100ms data/log > lines 2>&1 &
wait_until grep -q start lines
mv export/log export/log.1
echo second > export/log
wait_until grep -q second lines
kill_daemon sim0
mv export/log archive/
seq $((trigger ? 70000 : 10)) >> export/log.1
tgfs sim start sim0
wait_until grep -q 'following again' lines
has_final_state() { grep -q third lines || is_daemon_absent sim0; }
echo third > export/log
wait_until has_final_state
grep -Ev ': [0-9]+$' lines
expect_equal 'state of sim0' up "$(get_daemon_field sim0 state)"
