#!/bin/bash
# A worker of a multiprocessing pool has died, so `map` waits for ever. The user later starts an unrelated detached command from
# the same working directory, with its own output. The job is still `hung`. trigger=0 starts that command in another directory.
. "$CASE_COMMON"
trigger=1
start_session
start_job 1 python3 -c 'import multiprocessing, os; pool = multiprocessing.Pool(2); open("ready", "w"); pool.map(os._exit, [1])'
wait_until test -e ready
wait_until_idle
( ((trigger)) || cd /; setsid --fork sleep 3000 < /dev/null > /dev/null 2>&1)
wait_until_idle
run_tgfs diagnose job
expect_output '^hung'
