#!/bin/bash
# `tgfs tail -f` follows a log whose directory is created after the start.
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}/run
if ((trigger)); then rmdir hosts/sim1/run; fi
echo first > hosts/sim0/run/app.log
start_session --simulate 2 --export 'logs=hosts/{node}'
tgfs tail -f --interval 50ms logs/run/app.log > tail_output 2>&1 &
wait_until grep -q first tail_output
mkdir -p hosts/sim1/run
echo second > hosts/sim1/run/app.log
poll_until 4 grep -q 'sim1: second' tail_output || fail_case "expected 'sim1: second', got: $(cat tail_output)"
