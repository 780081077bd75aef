#!/bin/bash
# The front end is paused, and a program calls tgfs_create_group with `timeout=200ms`. One deadline covers all of a
# call, which returns at most 250 ms later. This call blocks for 5.25 s. With trigger=0 the program opens a file of the
# same selection.
trigger=1
. "$CASE_COMMON"
start_session --simulate 1 --ranks-per-node 2 --no-restart
kill -STOP "$(get_daemon_pid front_end)"
run_command python3 -c 'import sys, time, tgfs
session = tgfs.Session()
start_time = time.monotonic()
try:
    if sys.argv[1] == "1":
        session.create_group("jobs/sim/@all", timeout="200ms").__enter__()
    else:
        session.open("jobs/sim/@all/stack", timeout="200ms")
except TimeoutError:
    print(int(1000 * (time.monotonic() - start_time)))' "$trigger"
expect_output '^[0-9]+$'
expect_at_most 'duration in ms' 1000 "$output"
