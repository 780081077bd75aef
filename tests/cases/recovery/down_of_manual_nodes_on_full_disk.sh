#!/bin/bash
# After a front-end crash, `tgfs down` works on a full file system also for node servers that were started with `tgfsd`:
# it resumes their ranks and ends them.
# user: root
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
use_unprivileged_user
mkdir home
mount -t tmpfs -o size=1m,mode=1777 tmpfs home
export TGFS_SESSION=$PWD/home/session
start_job 1 sleep 600
wait_until_idle
start_session --front-end-only --hosts n1 --listen 127.0.0.1:7000
run_command tgfsd --role node --name n1 --join 127.0.0.1:7000 --key-file "$TGFS_SESSION/key" --detach
run_tgfs status --wait 20s
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
kill -KILL "$(get_daemon_pid front_end)"
((!trigger)) || cat /dev/zero > home/filler || true
run_tgfs down
poll_until 3 has_states S "${rank_pids[0]}" || fail_case "the rank is still stopped after down: $output"
