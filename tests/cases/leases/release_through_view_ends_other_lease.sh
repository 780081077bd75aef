#!/bin/bash
# Client A's lease, taken through a view, expires. Client B then stops the rank for an hour. A's late `release`, on the
# descriptor of its own lease, does not end B's lease.
. "$CASE_COMMON"
trigger=1
start_job 1 sleep 600
wait_until_idle
printf '[views.ranks]\nsubtree = "jobs/job"\n' > views.toml
start_session --views views.toml
directory=jobs/job
((!trigger)) || directory=views/ranks
run_command python3 - "$directory" << 'END'
import contextlib, os, sys, tgfs, time
with tgfs.Session() as first, tgfs.Session() as second, first.open(sys.argv[1] + "/@all/ctl", os.O_RDWR) as control:
    control.write("stop_for 500ms")
    time.sleep(1.5)
    second.write("jobs/job/@all/ctl", "stop_for 1h")
    with contextlib.suppress(tgfs.WriteError): print(control.write("release"))
END
expect_status 0
sleep 0.5
expect_equal 'state of the rank during the second lease' T "$(get_states "${rank_pids[0]}")"
