#!/bin/bash
# `tgfs tail -f` follows a restarted node server again also if its path has a `quorum`, which the open of that one node cannot
# meet. With trigger=0 the quorum is 1.
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
echo first | tee hosts/sim0/log > hosts/sim1/log
start_session --simulate 2 --export 'data=hosts/{node}'
tgfs tail -f --interval 100ms "nodes/@all:quorum=$((1 + trigger))/files/data/log" > lines 2>&1 &
wait_until grep -q first lines
kill_daemon sim1
tgfs sim start sim1
echo second >> hosts/sim1/log
poll_until 20 grep -q second lines || fail_case "tail did not print the new line: $(cat lines)"
