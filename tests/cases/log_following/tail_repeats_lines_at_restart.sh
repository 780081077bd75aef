#!/bin/bash
# A node server restarts during `tgfs tail -f`, and one line is appended while it is down. Each line is printed once
# and in order.
. "$CASE_COMMON"
trigger=1
last_number=11
mkdir export
seq -f 'line %.0f' 10 > export/log
start_session --simulate 1 --export "data=$PWD/export"
tgfs tail -f --interval 200ms data/log > lines &
wait_until grep -q 'line 10$' lines
if ((trigger)); then kill_daemon sim0; fi
seq -f 'line %.0f' 11 $last_number >> export/log
if ((trigger)); then tgfs sim start sim0; fi
wait_until grep -q "line $last_number$" lines
expect_equal 'line numbers' "$(seq $last_number | xargs)" "$(awk '/line [0-9]+$/ {print $NF}' lines | xargs)"
