#!/bin/bash
# A Python file keeps no reference to its Session. If the program keeps only the file, the session's finalizer
# disconnects, and the first read fails with ENOTCONN although nothing was closed.
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
start_session
run_command python3 - "$trigger" << 'END'
import sys, tgfs
sessions = []
def open_statuses():
    session = tgfs.Session()
    if sys.argv[1] == "0": sessions.append(session)
    return session.open("jobs/job/@all/status")
assert open_statuses().read().is_complete
END
expect_status 0
