#!/bin/bash
# After the files of the session directory are deleted, `tgfs down` leaves no dead mount, daemon or stopped rank.
# user: root
# packages: fuse3 procps
. "$CASE_COMMON"
trigger=1
use_mock_ssh same_host
start_job 1 sleep 600
wait_until_idle
start_mounted_session --hosts n1 --network 127.0.0.0/8
run_tgfs write jobs/job/@all/ctl stop
expect_status 0
((!trigger)) || rm -r "${TGFS_SESSION:?}"/*
sleep 3
run_tgfs down
ls mnt > /dev/null || fail_case 'down left a dead mount'
((exit_status == 0)) || exit 0  # An error or a warning is acceptable.
sleep 3
expect_equal 'mount count, daemon count and state of the rank' '0 0 S' \
  "$(grep -c " $PWD/mnt " /proc/mounts || true) $(pgrep -cx tgfsd || true) $(get_states "${rank_pids[0]}")"
