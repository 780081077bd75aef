#!/bin/bash
# A node server restarts before the log's directory is back, as after a reboot with a late mount. The log then returns
# unchanged, and `tgfs tail -f` prints each line once. With trigger=0 the directory is back first.
. "$CASE_COMMON"
trigger=1
mkdir export
seq -f 'line %.0f' 30 > export/log
start_session --simulate 1 --export "data=$PWD/export"
tgfs tail -f -n 2 --interval 100ms data/log > lines 2>&1 &
wait_until grep -q 'line 30$' lines
kill_daemon sim0
((!trigger)) || mv export unmounted
tgfs sim start sim0
wait_until grep -q 'following again' lines
sleep 0.5
((!trigger)) || mv unmounted export
echo 'line 31' >> export/log
wait_until grep -q 'line 31$' lines
expect_equal 'line numbers' '29 30 31' "$(awk '/line [0-9]+$/ {print $NF}' lines | xargs)"
