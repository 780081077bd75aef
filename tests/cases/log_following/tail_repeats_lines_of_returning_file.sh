#!/bin/bash
# The link `latest` moves from one log to another and back, with a restart of the node server in between.
# `tgfs tail -f` prints each line of the first log once.
. "$CASE_COMMON"
trigger=1
mkdir export
echo first > export/a
ln -s a export/latest
start_session --simulate 1 --export "data=$PWD/export"
tgfs tail -f --interval 100ms data/latest > lines 2>&1 &
wait_until grep -q first lines
echo second > export/b
ln -sfn b export/latest
wait_until grep -q second lines
if ((trigger)); then
  kill_daemon sim0
  tgfs sim start sim0
  wait_until grep -q 'following again' lines
fi
echo third >> export/a
ln -sfn a export/latest
wait_until grep -q third lines
expect_equal 'count of the first line' 1 "$(grep -c first lines)"
