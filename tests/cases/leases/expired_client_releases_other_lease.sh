#!/bin/bash
# Client A's lease expires, and client B then stops the rank for an hour. A's late `release`, on the descriptor of its
# own lease, does not end B's lease.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
wait_until_idle
start_session
run_command python3 - "$trigger" << 'END'
import contextlib, os, sys, tgfs, time
with tgfs.Session() as first, tgfs.Session() as second, first.open("jobs/job/@all/ctl", os.O_RDWR) as control:
    control.write("stop_for 1s")
    time.sleep(3)
    second.write("jobs/job/@all/ctl", "stop_for 1h")
    if sys.argv[1] == "1":
        with contextlib.suppress(tgfs.WriteError): control.write("release")
END
expect_status 0
sleep 1
expect_equal 'state of the rank during the second lease' T "$(get_states "${rank_pids[0]}")"
