#!/bin/bash
# The host of `tgfs up --standby` is cut off for a few seconds, so the front ends change roles. The user later deletes
# the session directory, which must end the session and its stops.
# user: root
# packages: fuse3 openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

start_hosts head n1 spare
start_remote_rank n1 0 1
on_host head 'tgfs up --hosts n1 --standby spare && tgfs write jobs/job/@all/ctl stop'
if ((trigger)); then
  ip link set vhead down
  wait_until on_host spare 'tgfs status 2> /dev/null | grep -q "takeovers: 1"'
  ip link set vhead up
  wait_until on_host spare 'tgfs status | grep -q "standbys: 1"'
fi
on_host head rm -r "$TGFS_SESSION"
sleep 8
run_on_host head tgfs down
expect_equal "state of the rank after the deletion, and a down with status $exit_status" S "$(get_remote_state n1 0)"
