#!/bin/bash
# Two threads share a session. One reads a hung export with a timeout of 15 s. The other's open, with a timeout of 1 s,
# does not wait that long.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
start_file_server
start_session --simulate 1 --export "data=$PWD/remote"
pause_file_server
run_command python3 - "$trigger" << 'END'
import contextlib, sys, tgfs, threading, time
session = tgfs.Session()
def read_export():
    with contextlib.suppress(OSError): session.read("nodes/@all/files/data/data", timeout="15s")
threading.Thread(target=read_export).start()
time.sleep(0.5)
other_session = session if sys.argv[1] == "1" else tgfs.Session()
start_time = time.monotonic()
with contextlib.suppress(OSError): group = other_session.open("jobs/sim/@all/status", timeout="1s")
print(round(1000 * (time.monotonic() - start_time)))
END
resume_file_server
expect_at_most 'duration in ms of an open with timeout=1s' 3500 "$output"
