#!/bin/bash
# One writer has reopened a rotated log, and another still appends to the old file. `tgfs tail -f` follows both. After a
# restart of the node server, it still prints the second writer's lines, each once.
. "$CASE_COMMON"
trigger=1
mkdir export
exec 3>> export/log
echo start >&3
start_session --simulate 1 --export "data=$PWD/export" 3>&-
tgfs tail -f --interval 100ms data/log > lines 2>&1 &
wait_until grep -q start lines
mv export/log export/log.1
echo 'first writer' >> export/log
wait_until grep -q 'first writer' lines
echo 'second writer 1' >&3
wait_until grep -q 'second writer 1' lines
if ((trigger)); then
  kill_daemon sim0
  tgfs sim start sim0
  wait_until grep -q 'following again' lines
fi
echo 'second writer 2' >&3
echo end >> export/log
wait_until grep -q ': end' lines
wait_until grep -q 'second writer 2' lines
expect_equal 'count of the earlier line' 1 "$(grep -c 'second writer 1' lines)"
