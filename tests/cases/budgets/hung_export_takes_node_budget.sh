#!/bin/bash
# A client has 1,500 logs of a shared file system open, and reads them while its server hangs. Each blocked member keeps
# 128 KiB of the node server's budget after the read has returned, until nothing is left. Every read of `status` or
# `stack` then fails with ENOMEM until the server returns. A hung file system must cost only the members on it. With
# trigger=0 there are 100 logs.
# user: root
# packages: bindfs
# expected_failure: strict
trigger=1
. "$CASE_COMMON"
start_file_server
for ((rank = 0; rank < (trigger ? 1500 : 100); rank++)); do echo started > "storage/rank$rank.log"; done
start_job 2 ./program
wait_until_idle
start_session --export logs=remote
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
run_tgfs write jobs/job/@all/ctl resume
expect_status 0
