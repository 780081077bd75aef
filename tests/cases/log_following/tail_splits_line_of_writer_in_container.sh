#!/bin/bash
# A process of the user on the node has the log open through a bind mount, as in a container, and has written half a line at
# the rotation. `tgfs tail -f` prints the line whole. With trigger=0 the writer uses the export's own path.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export container
mount --bind export container
start_session --simulate 1 --export "data=$PWD/export"
if ((trigger)); then exec 3>> container/log; else exec 3>> export/log; fi
printf 'first\nenergy = 12' >&3
tgfs tail -f --interval 100ms data/log > lines 2>&1 3>&- &
wait_until grep -q first lines
mv export/log export/log.1
echo second > export/log
wait_until grep -q second lines
printf '345\nlast\n' >&3
wait_until grep -q last lines
expect_equal 'line' 'sim0: energy = 12345' "$(grep energy lines)"
