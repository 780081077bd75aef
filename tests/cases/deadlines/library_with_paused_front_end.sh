#!/bin/bash
# The front end is paused. A library read with timeout=1s must return by its deadline. The case
# allows 500 ms more for scheduling.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
start_session --simulate 2
run_command python3 -c 'import os, signal, sys, time, tgfs
session = tgfs.Session()
group = session.open("jobs/sim/@all/status", timeout="1s", filter="count")
if sys.argv[1] == "1":
    os.kill(int(sys.argv[2]), signal.SIGSTOP)
start_time = time.monotonic()
try:
    print(group.read())
except OSError as error:
    print(error)
print(round((time.monotonic() - start_time) * 1000))' $trigger "$(get_daemon_pid front_end)"
expect_status 0
expect_at_most 'duration in ms of a read with timeout=1s' 1500 "$(tail -1 <<< "$output")"
