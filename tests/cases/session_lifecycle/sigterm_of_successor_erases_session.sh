#!/bin/bash
# The standby has taken over. Its front end, whose PID `tgfs topology` shows, gets SIGTERM. That only "unmounts and
# exits", and the directory keeps the session (daemon.md), so `tgfs down` there must resume the stopped rank, as on the
# first host.
# user: root
# packages: fuse3 openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

start_hosts head n1 spare
start_remote_rank n1 0 1
on_host head 'tgfs up --hosts n1 --standby spare && tgfs write jobs/job/@all/ctl stop'
power_off_host head
wait_until on_host spare 'tgfs status 2> /dev/null | grep -q "takeovers: 1"'
((!trigger)) || on_host spare 'kill -TERM $(tgfs topology | awk "/^front_end/ {print \$4}")'
sleep 2
run_on_host spare tgfs down
[[ $(get_remote_state n1 0) == S ]] || ((exit_status == 3)) ||
  fail_case "the rank is still stopped after down exited with status $exit_status and the output '$output'"
