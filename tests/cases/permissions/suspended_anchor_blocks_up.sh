#!/bin/bash
# The anchor belongs to the first job, and stops with it, as at `scontrol suspend` with proctrack/cgroup. `tgfs up` must
# still give a session that reads `status`. With trigger=0 only the first job's rank stops.
# packages: procps
# user: root
. "$CASE_COMMON"
trigger=1
use_mock_yama
use_unprivileged_user
job_name=first start_job 1 tgfs allow-tracing sleep 600
wait_until grep -qx sleep "/proc/${rank_pids[0]}/comm"
kill -STOP "${rank_pids[0]}"
if ((trigger)); then kill -STOP "$(pgrep -x tgfs-anchor)"; fi
run_command timeout 15 tgfs up --timeout 5s
expect_status 0
run_tgfs read jobs/first/@all/status
expect_status 0
