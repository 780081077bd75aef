#!/bin/bash
# /tmp is read-only, so the node server cannot save its stop record. A rank is stopped, both daemons are killed, and
# `up` starts new ones. Either `stop` is refused, or `down` resumes the rank, or `down` exits with status 3.
# user: root
. "$CASE_COMMON"
export TGFS_NO_RESTART=1
trigger=1
use_unprivileged_user
mount --bind "$PWD" "$PWD"  # The session directory stays writable.
cd "$PWD"
((!trigger)) || mount -o remount,bind,ro /tmp
# run_tgfs needs a writable /tmp.
call_tgfs() { exit_status=0; output=$(timeout 45 "${as_user[@]}" tgfs "$@" 2>&1) || exit_status=$?; echo "tgfs $*: $exit_status: $output"; }
start_job 1 sleep 600
wait_until_idle
call_tgfs up
expect_status 0
call_tgfs write jobs/job/@all/ctl stop
stop_status=$exit_status
kill -KILL "$(get_daemon_pid login)" "$(get_daemon_pid front_end)"
sleep 0.3
call_tgfs up
call_tgfs down
has_states '[RS]' "${rank_pids[0]}" || ((exit_status == 3)) ||
  fail_case "the rank has state $(get_states "${rank_pids[0]}") after exit status $stop_status of stop and $exit_status of down: $output"
