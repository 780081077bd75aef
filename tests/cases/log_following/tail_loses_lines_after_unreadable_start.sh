#!/bin/bash
# A node's log is unreadable when `tgfs tail -f` starts, and its node server then restarts. Each line that was appended
# since the start is printed, or standard error says that lines may be missing. With trigger=0 there is no restart.
. "$CASE_COMMON"
trigger=1
mkdir export
exec 3>> export/log
chmod 0 export/log
start_session --simulate 1 --export "data=$PWD/export" 3>&-
tgfs tail -f --interval 100ms data/log > lines 2>&1 &
wait_until grep -q EACCES lines
seq 30 >&3
if ((trigger)); then kill_daemon sim0; tgfs sim start sim0; fi
chmod 644 export/log
wait_until grep -q ': 30$' lines
grep -q 'may be missing' lines || expect_equal 'line count' 30 "$(grep -Ec '^sim0: [0-9]+$' lines)"
