#!/bin/bash
# A client repeats `stop_for 100ms` on 64 healthy ranks, each time when the previous lease is about to expire. Every
# write is complete within the default timeout.
. "$CASE_COMMON"
trigger=1
start_job 64 sleep 600
wait_until_idle
start_session
run_command python3 - "$trigger" << 'END'
import os, sys, tgfs, time
with tgfs.Session() as session, session.open("jobs/job/@all/ctl", os.O_RDWR) as control:
    for index in range(40):
        start_time = time.monotonic()
        try: control.write("stop_for 100ms")
        except tgfs.WriteError as error:
            print(f"write {index} took {time.monotonic() - start_time:.1f} s:", error.report)
            try: session.write("jobs/job/@all/ctl", "resume")
            except tgfs.WriteError as error: print("resume:", error.report)
            sys.exit(1)
        interval = 0.09 + index * 0.0005 if sys.argv[1] == "1" else 0.25
        time.sleep(max(0, start_time + interval - time.monotonic()))
END
expect_status 0
