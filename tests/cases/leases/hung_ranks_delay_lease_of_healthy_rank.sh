#!/bin/bash
# 16 ranks wait for a hung file system, and one is healthy. After `stop_for 300ms` on all of them, the healthy rank runs
# again within a second, and a `resume` with `timeout=500ms` reaches it.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
start_file_server
for rank in {0..15}; do start_rank "$rank" 17 ./program read; done
start_rank 16 17 ./program
sleep 0.5
start_session
((!trigger)) || pause_file_server
"${as_user[@]}" tgfs write jobs/job/@all/ctl 'stop_for 300ms' > /dev/null &
sleep 1
state=$(get_states "${rank_pids[16]}")
run_tgfs write jobs/job/@16:timeout=500ms/ctl resume
resume_file_server
expect_equal 'state of the healthy rank after its lease, and exit status of resume' 'S 0' "$state $exit_status"
