#!/bin/bash
# The front end is paused. A library write of 500 KiB with timeout=1s returns by its deadline. The case allows 1 s more for
# scheduling. With trigger=0 the write has 1 KiB.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
mkdir export
touch export/file
start_session --simulate 1 --export data=export:rw
run_command python3 - $((trigger ? 500 : 1)) "$(get_daemon_pid front_end)" << 'END'
import contextlib, os, signal, sys, tgfs, time
file = tgfs.Session().open("nodes/@all/files/data/file", os.O_RDWR, timeout="1s")
os.kill(int(sys.argv[2]), signal.SIGSTOP)
start_time = time.monotonic()
with contextlib.suppress(TimeoutError): file.write(bytes(int(sys.argv[1]) << 10))
print(round((time.monotonic() - start_time) * 1000))
END
expect_status 0
expect_at_most 'duration in ms of a write with timeout=1s' 2000 "$output"
