#!/bin/bash
# An open Python file keeps its Session connected.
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
