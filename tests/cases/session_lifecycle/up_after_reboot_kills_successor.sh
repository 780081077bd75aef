#!/bin/bash
# The primary's host reboots, which empties its /tmp and so the default session directory. The standby has taken over,
# and serves a named group, a lease and a mount. The same `tgfs up` on the rebooted host must make its front end the
# standby, or refuse. It must not end the live session: the group, the lease and the standby host's mount stay.
# user: root
# packages: fuse3 openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

is_disk_volatile=1
start_hosts head n1 spare
start_remote_rank n1 0 1
mkdir mnt
on_host head tgfs up --hosts n1 --standby spare
on_host head cp -a "$TGFS_SESSION" backup
on_host spare 'tgfs mount mnt && mkdir mnt/groups/suspects && echo jobs/job/@all > mnt/groups/suspects/select'
on_host spare tgfs write jobs/job/@all/ctl stop_for 10m inspection
power_off_host head
wait_until on_host spare 'tgfs status 2> /dev/null | grep -q "takeovers: 1"'
boot_host head
# The control has a session directory that survives the reboot.
((trigger)) || on_host head cp -a backup "$TGFS_SESSION"
expect_equal 'state of the leased rank before up' T "$(get_remote_state n1 0)"
run_on_host head tgfs up --hosts n1 --standby spare
up_status=$exit_status
sleep 1
run_on_host spare 'tgfs ls groups; ls mnt'
expect_equal "after up with status $up_status, rank state, named groups and mount" 'T suspects jobs' \
  "$(get_remote_state n1 0) $(grep -o suspects <<< "$output") $(grep -x jobs <<< "$output")"
