#!/bin/bash
# Under Yama, the job that has started the anchor has a private /tmp, as in a container or with Slurm's
# job_container/tmpfs. /var/tmp stands for it. `tgfs up` outside the job, with its session directory there, must give a
# session, at worst without the grant. With trigger=0 the job has the host's directory.
# user: root
. "$CASE_COMMON"
trigger=1
use_mock_yama
export TGFS_SESSION=/var/tmp/session
start_rank 0 1 unshare --mount bash -c "((!$trigger)) || mount -t tmpfs tmpfs /var/tmp; exec tgfs allow-tracing sleep 600"
wait_until grep -qx sleep "/proc/${rank_pids[0]}/comm"
run_tgfs up
expect_status 0
run_tgfs read jobs/job/@all/status
expect_status 0
