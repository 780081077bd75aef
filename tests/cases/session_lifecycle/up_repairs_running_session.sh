#!/bin/bash
# In a running session, `tgfs status` names a crashed mount and a rebooted standby, and `tgfs up` starts both again. It
# changes nothing else, and fails once nothing is missing. A partial `down` can then be finished on the other host.
# user: root
# packages: fuse3 openssh-client openssh-server procps
# timeout: 180
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"

start_hosts head n1 n2 spare
start_remote_rank n1 0 1
mkdir mnt
on_host head 'tgfs up --hosts n1,n2 --standby spare && tgfs mount mnt && tgfs mkdir groups/kept && tgfs write jobs/job/@all/ctl stop'
on_host head 'kill -KILL $(pgrep -f "^[^ ]*tgfsd --role=mount")'
power_off_host spare
is_disk_volatile=1 boot_host spare
wait_until on_host head 'tgfs status | grep -q "standby: down"'
run_on_host head tgfs status
expect_status 3
expect_output 'mount: down: .*/mnt has crashed'

run_on_host head tgfs up
expect_status 0
run_on_host head 'tgfs status && ls mnt/groups'
expect_status 0
expect_output '^kept$'
run_on_host head tgfs up
expect_output 'already running'
expect_equal 'state of the rank after the repair' T "$(get_remote_state n1 0)"

on_host n1 'kill -KILL $(pgrep -f "^[^ ]*tgfsd --role=node")'
ip link set vn1 down
run_on_host head tgfs down
expect_output 'state is kept for n1'
ip link set vn1 up
wait_until on_host n1 true
run_on_host spare tgfs down
expect_status 0
expect_equal 'state of the rank after the second down' S "$(get_remote_state n1 0)"
on_host head "test ! -e $TGFS_SESSION/key"
