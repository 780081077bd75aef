#!/bin/bash
# `tgfs tail` has printed all of sim1's short file, and still prints sim0's long one. sim1's file is rewritten then.
# The output is whole, so the exit status is 0.
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
seq 200000 > hosts/sim0/log
echo old > hosts/sim1/log
start_session --simulate 2 --export 'data=hosts/{node}'
export trigger
run_command bash -o pipefail -c 'tgfs tail -n 200000 data/log |
  { read -r _; ((!trigger)) || echo new > hosts/sim1/log; wc -l; }'
expect_output '^200000$'
expect_status 0
