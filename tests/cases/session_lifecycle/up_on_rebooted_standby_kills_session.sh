#!/bin/bash
# The standby's host reboots and keeps its session directory, while the primary stays healthy. "A front end that returns
# becomes the standby, also through `tgfs up` after a reboot" (launch.md). `tgfs up` there with the session's options
# must do so or refuse. The primary must keep its nodes, its named group and its lease.
# user: root
# packages: fuse3 openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

start_hosts head n1 n2 spare
start_remote_rank n1 0 2
start_remote_rank n2 1 2
mkdir mnt
on_host head tgfs up --hosts n1,n2 --standby spare --mount mnt
on_host head 'mkdir mnt/groups/suspects && echo jobs/job/@all > mnt/groups/suspects/select'
on_host head tgfs write jobs/job/@all/ctl stop_for 10m inspection
power_off_host spare
boot_host spare
((!trigger)) || run_on_host spare tgfs up --hosts n1,n2 --standby spare
sleep 5
run_on_host head tgfs read groups/suspects/@all:filter=count/status
expect_equal "state of the leased rank, and first word of <$output>" 'T complete:' "$(get_remote_state n1 0) ${output%% *}"
