#!/bin/bash
# A log is created and rotated once to log.1 while its node server is down. `tgfs tail -f`, which was waiting for it,
# prints its line or reports the gap. With trigger=0 the log exists, empty, before the crash.
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
echo ready > hosts/sim1/log
((trigger)) || : > hosts/sim0/log
start_session --simulate 2 --export 'data=hosts/{node}'
tgfs tail -f --interval 100ms data/log > lines 2>&1 &
wait_until grep -q ready lines
kill_daemon sim0
echo first >> hosts/sim0/log
mv hosts/sim0/log hosts/sim0/log.1
echo second > hosts/sim0/log
tgfs sim start sim0
wait_until grep -q second lines
grep -Eq 'first|may be missing' lines || fail_case "a line is missing: $(cat lines)"
