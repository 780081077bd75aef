#!/bin/bash
# `tgfs down` ends a paused node server below the tracing anchor, also with another primary group than `up` had. With
# trigger=0 the groups are equal.
# user: root
# packages: procps
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
use_mock_yama
if ((trigger)); then group=4242; else group=nogroup; fi
as_user=(setpriv --reuid=nobody "--regid=$group" --groups=nogroup)
start_job 1 tgfs allow-tracing sleep 600
wait_until grep -qx sleep "/proc/${rank_pids[0]}/comm"
start_session
node_pid=$(get_daemon_pid login)
has_anchor_as_parent() { (($(ps -o ppid= "$node_pid") == $(pgrep -x tgfs-anchor))); }
wait_until has_anchor_as_parent
kill -STOP "$node_pid"
kill -KILL "$(get_daemon_pid front_end)"
use_unprivileged_user
run_tgfs down
poll_until 20 test ! -e "/proc/$node_pid" || fail_case "the node server remains after: $output"
