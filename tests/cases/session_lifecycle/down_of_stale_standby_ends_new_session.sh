#!/bin/bash
# The standby's host is off during `tgfs down`, which says that the standby may remain. A new session on the first host
# then stops a job. When the standby's host is back, `tgfs down` there cleans up the old standby. It must neither end
# the new session's node servers nor resume its ranks.
# user: root
# packages: fuse3 openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

start_hosts head n1 spare
start_remote_rank n1 0 1
on_host head tgfs up --hosts n1 --standby spare
((!trigger)) || power_off_host spare
run_on_host head tgfs down
((!trigger)) || boot_host spare
on_host head tgfs up --hosts n1
on_host head tgfs write jobs/job/@all/ctl stop
run_on_host spare tgfs down
run_on_host head tgfs read jobs/job/@all:filter=count/status
expect_equal "state of the stopped rank, and first word of <$output>" 'T complete:' "$(get_remote_state n1 0) ${output%% *}"
