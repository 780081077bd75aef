#!/bin/bash
# A log is rotated twice while its node server is down, with the index before the extension (app.1.log, as spdlog and
# others do). `tgfs tail -f` prints the second file's line or reports the gap. With trigger=0 the names are app.log.1.
. "$CASE_COMMON"
trigger=1
get_rotated_path() { if ((trigger)); then echo "export/app.$1.log"; else echo "export/app.log.$1"; fi; }
mkdir export
echo first > export/app.log
start_session --simulate 1 --export "data=$PWD/export"
tgfs tail -f --interval 100ms data/app.log > lines 2>&1 &
wait_until grep -q first lines
kill_daemon sim0
mv export/app.log "$(get_rotated_path 2)"
echo second > export/app.log
mv export/app.log "$(get_rotated_path 1)"
echo third > export/app.log
tgfs sim start sim0
wait_until grep -q third lines
grep -Eq 'second|may be missing' lines || fail_case "a line is missing: $(cat lines)"
