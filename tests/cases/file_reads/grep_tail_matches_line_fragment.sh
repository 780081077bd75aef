#!/bin/bash
# The range of `tgfs grep --tail SIZE` starts inside the line `NOERROR here`, which `^ERROR` does not match.
. "$CASE_COMMON"
trigger=1
mkdir logs
printf 'started\nNOERROR here\ndone\n' > logs/app.log
start_session --simulate 2 --export logs=logs
run_tgfs grep --tail $((trigger ? 16 : 18)) '^ERROR' logs/app.log
expect_status 0
reject_output 'ERROR here'
