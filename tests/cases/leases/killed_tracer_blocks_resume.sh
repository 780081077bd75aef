#!/bin/bash
# Rank 0 is stopped. While a client reads the other ranks' registers, the node server's tracer processes are killed for 2 s. Those
# reads may fail, but a later `resume` is `ok`. With trigger=0 the tracers get signal 0.
. "$CASE_COMMON"
trigger=1
start_job 32 sleep 600
wait_until_idle
start_session
tgfs write jobs/job/@0/ctl stop
while [[ ! -e finished ]]; do tgfs read jobs/job/@1-31:timeout=1s/registers > /dev/null 2>&1 || true; done &
reader_pid=$!
python3 - "$(get_daemon_pid login)" $((trigger * 9)) << 'END'
import contextlib, glob, os, sys, time
server_pid, signal_number = map(int, sys.argv[1:])
deadline = time.monotonic() + 2
while time.monotonic() < deadline:
    with contextlib.suppress(OSError):
        paths = [path for path in glob.glob(f"/proc/{server_pid}/task/*") if "trac" in open(f"{path}/comm").read()]
        for path in paths * 500:
            for pid in open(f"{path}/children").read().split():
                time.sleep(time.monotonic() % 0.001)
                os.kill(int(pid), signal_number)
END
touch finished
wait "$reader_pid"
for command in 'stop_for 1s' resume; do run_tgfs write jobs/job/@0:timeout=20s/ctl "$command"; expect_status 0; done
run_tgfs read jobs/job/@all:timeout=20s/registers
expect_status 0
