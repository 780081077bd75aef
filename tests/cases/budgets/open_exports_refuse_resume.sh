#!/bin/bash
# A client opens groups of logs until a node server with 4,096 descriptors refuses it. Another client's `resume` still
# works. With trigger=0 the client closes its groups first.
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
