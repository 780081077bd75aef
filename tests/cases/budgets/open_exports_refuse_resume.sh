#!/bin/bash
# Each member of an open group of exported files takes a descriptor of its node server, and nothing limits them below
# RLIMIT_NOFILE (here the kernel's default hard limit, 4096). A client opens groups of logs until it is refused. The
# node server then can't open /proc, so another client's `resume` fails with EMFILE and the job stays stopped. Open
# files must never take what a `resume` needs. With trigger=0 the client closes its groups first.
# expected_failure: strict
trigger=1
. "$CASE_COMMON"
mkdir logs
touch logs/rank{0..63}.log
start_job 3 sleep 600
wait_until_idle
ulimit -n 4096
start_session --export logs=logs
run_tgfs write jobs/job/@all/ctl stop
expect_status 0

python3 - "$trigger" << 'END' &
import contextlib, pathlib, sys, time
import tgfs
session = tgfs.Session()
files = []
for path in ("nodes/@all/files/logs/@all", "nodes/login/files/logs/rank0.log", "nodes/login/system/loadavg"):
    with contextlib.suppress(OSError):
        for _ in range(100):
            files.append(session.open_file(path))
while files and sys.argv[1] == "0":
    files.pop().close()
pathlib.Path("ready").touch()
time.sleep(60)
END
wait_until test -e ready
run_tgfs write jobs/job/@all/ctl resume
expect_status 0
