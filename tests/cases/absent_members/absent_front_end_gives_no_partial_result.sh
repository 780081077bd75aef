#!/bin/bash
# An operation returns a result, labeled partial if need be, within its `timeout`. While the front end is paused, a read
# of an open group gives ETIMEDOUT 250 ms after its deadline instead.
# expected_failure: strict
. "$CASE_COMMON"
trigger=1

start_session --simulate 4
cat > client.py << 'END'
import os, signal, sys, time, tgfs
with tgfs.Session() as session, session.open("jobs/sim/@all/status", timeout="1s", filter="count") as group:
    group.read()
    for pid in sys.argv[1:]:
        os.kill(int(pid), signal.SIGSTOP)
    start_time = time.monotonic()
    try:
        result = group.read()
    except OSError as error:
        result = error
    print("late" if time.monotonic() - start_time > 1.1 else "in time", result)
END
front_end_pid=$(get_daemon_pid front_end)
((trigger)) || front_end_pid=
run_command python3 client.py $front_end_pid
check_known_issue expect_output '^in time (complete|partial)'
