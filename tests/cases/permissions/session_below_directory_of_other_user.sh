#!/bin/bash
# `tgfs up` refuses a session directory that another user could rename.
# user: root
. "$CASE_COMMON"
trigger=1
use_unprivileged_user
as_other_user=(setpriv --reuid=4242 --regid=4242 --clear-groups)
export TGFS_SESSION=/tmp/sessions/job1
if ((trigger)); then "${as_other_user[@]}" mkdir -m 777 /tmp/sessions; fi
start_job 1 sleep 600
run_tgfs up
((exit_status == 0)) || { expect_output /tmp/sessions; exit 0; }
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
"${as_other_user[@]}" mv /tmp/sessions/job1 /tmp/sessions/renamed || true
run_tgfs down
poll_until 5 has_states S "${rank_pids[@]}" || true
expect_equal 'state of the rank after down' S "$(get_settled_states "${rank_pids[@]}")"
