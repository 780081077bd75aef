#!/bin/bash
# `latest.log` is a link into a directory that the job creates later. `tgfs tail -f` follows the log once it appears.
# With trigger=0 the directory exists already.
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
echo ready > hosts/sim1/latest.log
ln -s run/log hosts/sim0/latest.log
((trigger)) || mkdir hosts/sim0/run
start_session --simulate 2 --export 'data=hosts/{node}'
tgfs tail -f --interval 100ms data/latest.log > lines 2>&1 &
wait_until grep -q ready lines
mkdir -p hosts/sim0/run
echo first > hosts/sim0/run/log
wait_until grep -q first lines
