#!/bin/bash
# A client's lease expires, and the rank runs. A second session then stops the rank for 2 s. The client's `renew 1h`
# fails with ENOLCK, or else keeps the rank stopped.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
wait_until_idle
start_session
other_session=$TGFS_SESSION
if ((trigger)); then other_session=$PWD/other; TGFS_SESSION=$other_session start_session; fi
run_command python3 - "$other_session" << 'END'
import os, sys, tgfs, time
with tgfs.Session() as first, tgfs.Session(sys.argv[1]) as second, first.open("jobs/job/@all/ctl", os.O_RDWR) as control:
    control.write("stop_for 500ms")
    time.sleep(1.5)
    second.write("jobs/job/@all/ctl", "stop_for 2s")
    try: print("renew:", control.write("renew 1h").is_complete)
    except tgfs.WriteError as error: print("renew failed:", error.report)
END
expect_status 0
has_output '^renew failed' && exit 0
sleep 3
expect_equal 'state of the rank 3 s after a complete `renew 1h`' T "$(get_states "${rank_pids[0]}")"
