#!/bin/bash
# A listing whose selector names a removed node is partial and names it, as a read is. With trigger=0 the dead node
# stays in the roster.
trigger=1
. "$CASE_COMMON"
for node in sim{0,1}; do mkdir -p "hosts/$node"; touch "hosts/$node/core.$node"; done
start_session --simulate 2 --export 'cores=hosts/{node}'
kill_daemon sim1
if ((trigger)); then run_tgfs remove sim1; expect_status 0; fi
run_tgfs read 'nodes/@sim[0-1]/files/cores/@all'
expect_status 3
run_tgfs ls 'nodes/@sim[0-1]/files/cores'
expect_status 3
expect_output 'partial.*sim1'
