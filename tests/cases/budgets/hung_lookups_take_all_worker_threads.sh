#!/bin/bash
# A client reads one file in each of the 2,100 directories of a named group while their file server hangs. `resume`,
# `stack` and another export still work afterward. With trigger=0 there are 100 directories.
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
run_tgfs mkdir groups/runs
run_tgfs write groups/runs/select nodes/@all:timeout=30s/files/runs/@all
expect_status 0
pause_file_server
trap resume_file_server EXIT
run_tgfs read groups/runs/@all:timeout=3s/solver.log
grep Threads "/proc/$(get_daemon_pid login)/status"
run_tgfs write jobs/job/@all/ctl resume
expect_status 0
wait_until has_states SS "${rank_pids[@]}"
run_tgfs read jobs/job/@all/stack
expect_status 0
run_tgfs write nodes/@all/files/local/marker text
expect_status 0
