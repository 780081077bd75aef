#!/bin/bash
# The standby's host is lost, so the session has no protection any more. `tgfs status` must name each daemon that is not
# up and exit with status 3, and `tgfs down` must exit with status 3 for a daemon that it cannot reach.
# user: root
# packages: fuse3 openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

start_hosts head n1 spare
on_host head tgfs up --hosts n1 --standby spare
if ((trigger)); then power_off_host spare; else power_off_host n1; fi
wait_until on_host head 'tgfs status | grep -Eq "standbys: 0|nodes_up: 0"'
sleep 3
run_on_host head tgfs status
status_summary="$exit_status ${output%%$'\n'*}"
run_on_host head tgfs down
expect_equal "results of status and down <$output>" '3 status: degraded, 3' "$status_summary, $exit_status"
