#!/bin/bash
# The primary's host is cut off, the standby takes over, and `tgfs down` runs there. It must name the front end that it
# cannot reach with status 3, or that front end and its mount must end once the host is reachable.
# user: root
# packages: fuse3 openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

start_hosts head n1 spare
mkdir mnt
on_host head tgfs up --hosts n1 --standby spare --mount mnt
if ((trigger)); then
  ip link set vhead down
  sleep 12
  wait_until on_host spare 'tgfs status | grep -q "takeovers: 1"'
fi
run_on_host spare tgfs down
((exit_status != 3)) || { expect_output 'head|10\.9\.0\.2'; exit 0; }
ip link set vhead up
has_no_daemon() { on_host head '! pgrep -x tgfsd' &> /dev/null; }
poll_until 30 has_no_daemon || fail_case "down exited with $exit_status and '$output', and 30 s later: $(on_host head tgfs status 2>&1)"
