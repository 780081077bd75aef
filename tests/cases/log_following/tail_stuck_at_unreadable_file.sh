#!/bin/bash
# A rotation leaves an empty file without read permission for a second, and then a readable log takes the name. `tgfs
# tail -f` follows that log.
. "$CASE_COMMON"
trigger=1
mkdir export
echo first > export/log
start_session --simulate 1 --export "data=$PWD/export"
tgfs tail -f --interval 100ms data/log > lines &
wait_until grep -q first lines
mv export/log export/log.1
touch export/log
if ((trigger)); then chmod 200 export/log; fi
sleep 1
rm export/log
echo second > export/log
poll_until 6 grep -q second lines || true
expect_equal 'lines' 'sim0: first|sim0: second' "$(paste -sd'|' lines)"
