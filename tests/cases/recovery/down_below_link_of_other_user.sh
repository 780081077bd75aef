#!/bin/bash
# A session, as 0.3.0 allowed it, is in a project directory behind a colleague's symbolic link. `tgfs down` either ends it,
# as the CHANGELOG's upgrade step says, or names the resolved path. It does not only advise `tgfs down`.
# user: root
. "$CASE_COMMON"
trigger=1
use_unprivileged_user
install -d -o nobody run7
ln -s run7 current
export TGFS_SESSION=$PWD/current/session
chmod 755 .
start_job 1 sleep 600
wait_until_idle
start_session
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
((!trigger)) || chown -h daemon current
run_tgfs down
has_output run7/session || poll_until 2 has_states S "${rank_pids[0]}" || fail_case "the rank is still stopped: $output"
