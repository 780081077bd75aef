#!/bin/bash
# A log is rotated while its writer has an unfinished line, and the node server restarts. When the writer closes the file,
# `tgfs tail -f` prints that line. With trigger=0 there is no restart.
. "$CASE_COMMON"
trigger=1
mkdir export
start_session --simulate 1 --export "data=$PWD/export"
exec 3>> export/log
printf 'first\nlast words' >&3
tgfs tail -f --interval 100ms data/log > lines 2>&1 3>&- &
wait_until grep -q first lines
mv export/log export/log.1
echo second > export/log
wait_until grep -q second lines
if ((trigger)); then kill_daemon sim0; tgfs sim start sim0 3>&-; fi
exec 3>&-
echo third >> export/log
wait_until grep -q third lines
poll_until 30 grep -q 'last words' lines || fail_case "no 'last words' in: $(cat lines)"
