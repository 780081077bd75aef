#!/bin/bash
# `tgfs tail -f` starts while sim1 hangs, so its open takes over a second. sim0 answers the open and then pauses. All
# lines that are logged during that pause are printed.
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..2}
for node in sim{0..2}; do echo start > hosts/$node/log; done
start_session --simulate 3 --export 'data=hosts/{node}'
sim0_pid=$(get_daemon_pid sim0)
kill -STOP "$(get_daemon_pid sim1)"
tgfs tail -f --interval 100ms data/log > lines &
has_pinned_log() { readlink /proc/"$sim0_pid"/fd/* | grep -q hosts/sim0/log; }
wait_until has_pinned_log
sleep 0.1
if ((trigger)); then kill -STOP "$sim0_pid"; fi
wait_until grep -q start lines
kill -STOP "$sim0_pid"
seq -f 'step %.0f' 100 >> hosts/sim0/log
kill -CONT "$sim0_pid"
wait_until grep -q 'step 100' lines
expect_equal 'number of printed steps' 100 "$(grep -c step lines)"
