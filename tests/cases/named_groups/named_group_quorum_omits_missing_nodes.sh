#!/bin/bash
# Of 10 nodes, 2 miss the selection of a named group and a third misses the open of a file. 70% are reached, so
# `quorum=80%` refuses the open, and no file changes. With trigger=0 all three nodes miss the selection.
trigger=1
. "$CASE_COMMON"
for node in sim{0..9}; do mkdir -p "hosts/$node"; echo old > "hosts/$node/app.conf"; done
start_session --simulate 10 --export 'etc=hosts/{node}:rw'
kill_daemon sim8
kill_daemon sim9
if ((!trigger)); then kill_daemon sim7; fi
run_tgfs mkdir groups/etc
run_tgfs write groups/etc/select nodes/@all/files/etc
if ((trigger)); then kill_daemon sim7; fi
run_tgfs write groups/etc/@all:quorum=80%/app.conf new
expect_equal 'content on sim0' old "$(< hosts/sim0/app.conf)"
expect_output 'quorum=80% is not met'
