#!/bin/bash
# A client creates one file in each of 2,100 directories while their file server hangs. `resume`, `stack` and another
# export still work afterward. With trigger=0 there are 100 directories.
# user: root
# packages: bindfs
trigger=1
. "$CASE_COMMON"
ulimit -n "$(ulimit -Hn)"
start_file_server
mkdir storage/runs
seq -f storage/runs/rank%g $((trigger ? 2100 : 100)) | xargs mkdir -m 777
start_job 2 ./program
wait_until_idle
mkdir -m 777 local
start_session --export runs=remote/runs:rw --export local=local:rw
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
"${as_user[@]}" python3 - << 'END' &
import contextlib, os, pathlib, time
import tgfs
flags = os.O_RDWR | os.O_CREAT | os.O_APPEND
with tgfs.Session() as session, session.open("nodes/@all/files/runs/@all/marker", flags, timeout="6s") as markers:
    pathlib.Path("opened").touch()
    deadline = time.monotonic() + 30
    while not os.path.exists("server_is_paused") and time.monotonic() < deadline:
        time.sleep(0.05)
    with contextlib.suppress(tgfs.WriteError):
        markers.write("marker\n")
END
client_pid=$!
wait_until test -e opened
pause_file_server
trap resume_file_server EXIT
wait "$client_pid"
grep Threads "/proc/$(get_daemon_pid login)/status"
run_tgfs write jobs/job/@all/ctl resume
expect_status 0
wait_until has_states SS "${rank_pids[@]}"
run_tgfs read jobs/job/@all/stack
expect_status 0
run_tgfs write nodes/@all/files/local/marker text
expect_status 0
