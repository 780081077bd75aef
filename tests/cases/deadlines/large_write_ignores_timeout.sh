#!/bin/bash
# With the front end paused, a library write of 8 MiB to one exported file fails with ETIMEDOUT 2 s after its path's
# timeout, as a small one does.
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1

mkdir data
start_session --export "data=$PWD/data:rw"
run_command timeout --signal=KILL 20 python3 - "$(get_daemon_pid front_end)" "$trigger" << 'END'
import os, signal, sys, time, tgfs
front_end_pid, trigger = map(int, sys.argv[1:])
session = tgfs.Session()
file = session.open_file("nodes/login/files/data/file", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
os.kill(front_end_pid, signal.SIGSTOP)
start_time = time.monotonic()
try:
    file.write_bytes(bytes(8 << 20 if trigger else 500 << 10))
except OSError as error:
    print(f"returned after {time.monotonic() - start_time:.0f} s: {error}")
END
has_output '^returned after [0-9] s' || fail_case "expected ETIMEDOUT within 9 s, got exit status $exit_status: $output"
