#!/bin/bash
# Under Yama, the job that has started the anchor has a private /tmp and /dev/shm, as with Slurm's job_container/tmpfs.
# A node server that ssh has launched stops a rank and crashes. `tgfs down` logs in, and must resume the rank or keep
# the session. With trigger=0 the job has the host's directories.
# user: root
. "$CASE_COMMON"
trigger=1
use_mock_yama
use_mock_ssh same_host
cp "$(command -v tgfs)" "$(command -v tgfsd)" /var/tmp
start_rank 0 1 unshare --mount bash -c "cd /; ((!$trigger)) || { mount -t tmpfs tmpfs /tmp; mount -t tmpfs tmpfs /dev/shm; }
  exec /var/tmp/tgfs allow-tracing sleep 600"
wait_until grep -qx sleep "/proc/${rank_pids[0]}/comm"
start_session --hosts n1 --listen 127.0.0.1
tgfs write jobs/job/@all/ctl stop
kill_daemon n1
run_tgfs down
run_tgfs down
((exit_status != 0)) || expect_equal 'state of the rank after a down with status 0' S "$(get_settled_states "${rank_pids[0]}")"
