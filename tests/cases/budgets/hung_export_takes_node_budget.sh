#!/bin/bash
# A client reads 1,500 logs while their file server hangs. `status`, `stack`, another export and `resume` still work
# afterward. With trigger=0 there are 100 logs.
# user: root
# packages: bindfs
trigger=1
. "$CASE_COMMON"
start_file_server
for ((rank = 0; rank < (trigger ? 1500 : 100); rank++)); do echo started > "storage/rank$rank.log"; done
start_job 2 ./program
wait_until_idle
mkdir local
head -c 1M /dev/zero > local/data
start_session --export logs=remote --export local=local
run_tgfs write jobs/job/@all/ctl stop
expect_status 0

"${as_user[@]}" python3 - << 'END' &
import os, pathlib, time
import tgfs
with tgfs.Session() as session, session.open("nodes/@all/files/logs/@all", filter="count") as logs:
    pathlib.Path("opened").touch()
    deadline = time.monotonic() + 30
    while not os.path.exists("server_is_paused") and time.monotonic() < deadline:
        time.sleep(0.05)
    logs.read()
END
client_pid=$!
wait_until test -e opened
pause_file_server
wait "$client_pid"
trap resume_file_server EXIT
run_tgfs read jobs/job/@all:field=state/status
expect_status 0
run_tgfs read jobs/job/@all/stack
expect_status 0
run_tgfs read nodes/@all:filter=count/files/local/data
expect_status 0
run_tgfs write jobs/job/@all/ctl resume
expect_status 0
