#!/bin/bash
# A rank that only one report has is in `only_earlier`, and has not left its stack. With trigger=0 no node server dies.
. "$CASE_COMMON"
trigger=1
start_session --simulate 2 --ranks-per-node 2
tgfs stacks --format json > earlier.json
if ((trigger)); then kill_daemon sim1; fi
run_tgfs stacks sim --compare earlier.json --format json
expect_output '"moved": ""'
reject_output '"left": "[0-9]'
