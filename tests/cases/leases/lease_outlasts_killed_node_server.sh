#!/bin/bash
# An upload's FUSE file server hangs, the ranks get `stop_for 5s`, and the node server is killed. The ranks resume
# although its exit waits for the file server.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
start_file_server
trap resume_file_server EXIT
chmod 777 storage
start_session --export "data=$PWD/remote:rw"
start_job 2 ./program
if ((trigger)); then
  truncate -s 500M input
  "${as_user[@]}" tgfs cp input data/input &
  wait_until has_files 1 'storage/.tgfs-*'
fi
pause_file_server
node_server_pid=$(get_daemon_pid login)
run_tgfs write jobs/job/@all/ctl 'stop_for 5s'
expect_status 0
kill -KILL "$node_server_pid"
poll_until 15 has_states SS "${rank_pids[@]}" || true
expect_equal 'states of the ranks 10 s after the end of the lease' SS "$(get_settled_states "${rank_pids[@]}")"
