#!/bin/bash
# A node server runs under `ulimit -v` of 4 GiB. A client reads 600 logs while their file server hangs. `status` and
# `resume` still work afterward. Without the trigger, the address space is unlimited.
# user: root
# packages: bindfs
trigger=1
. "$CASE_COMMON"
start_file_server
for ((rank = 0; rank < 600; rank++)); do echo started > "storage/rank$rank.log"; done
start_job 2 ./program
wait_until_idle
if ((trigger)); then ulimit -v $((4 << 20)); fi
start_session --export logs=remote
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
"${as_user[@]}" python3 - << 'END' &
import os, pathlib, tgfs, time
with tgfs.Session() as session, session.open("nodes/@all/files/logs/@all", filter="count") as logs:
    pathlib.Path("opened").touch()
    while not os.path.exists("server_is_paused"): time.sleep(0.05)
    logs.read()
END
client_pid=$!
wait_until test -e opened
pause_file_server
wait "$client_pid"
trap resume_file_server EXIT
run_tgfs write jobs/job/@all/ctl resume
expect_status 0
run_tgfs read jobs/job/@all:field=state/status
expect_status 0
