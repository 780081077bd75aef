#!/bin/bash
# A relay crashes behind a link with a round trip of 400 ms. A read with the default timeout of 5 s, of which a new
# connection takes 1.6 s, is complete. With trigger=0 the round trip is 100 ms.
# user: root
trigger=1
. "$CASE_COMMON"
delay_seconds=0.05
if ((trigger)); then delay_seconds=0.2; fi
start_remote_host "$delay_seconds" 100000000
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
tgfsd --role front_end --listen 10.0.0.1:7000 --key-file key --fan-out 4 --detach
tgfsd --role node --name login --join 10.0.0.1:7000 --key-file key --detach
"${on_host[@]}" tgfsd --role simulation --simulate 12 --ranks-per-node 4 --fan-out 4 --join 10.0.0.1:7000 --key-file key --detach
tgfs status --wait 20s > /dev/null
run_tgfs read jobs/sim/@all:filter=count/status
expect_output '^complete'
kill -KILL "$(get_daemon_pid relay0)"
run_tgfs read jobs/sim/@all:filter=count/status
expect_output '^complete'
