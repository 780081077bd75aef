#!/bin/bash
# A job runs below `allow-tracing` of an installation that an upgrade then removes. `tgfs up` of the new installation
# must start a session: `status` and `ctl` need no tracing. With trigger=0 the old installation stays.
# user: root
. "$CASE_COMMON"
trigger=1
use_mock_yama
use_unprivileged_user
programs=$(dirname "$(command -v tgfs)")
mkdir -p old/bin
cp "$programs"/tgfs{,d} old/bin
start_job 1 old/bin/tgfs allow-tracing sleep 600
wait_until grep -qx sleep "/proc/${rank_pids[0]}/comm"
if ((trigger)); then rm -r old; fi
run_tgfs up
expect_status 0
run_tgfs read jobs/job/@all/status
expect_status 0
