#!/bin/bash
# A node with a stopped rank is cut off during `tgfs down` of a session with --front-end-host (the default with
# --kubernetes). Once the node is reachable again, its node server must end and resume the rank.
# timeout: 120
# user: root
# packages: fuse3 openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

start_hosts head n1 n2
start_remote_rank n1 0 2
start_remote_rank n2 1 2
if ((trigger)); then front_end_host=n1; else front_end_host=localhost; fi
on_host head tgfs up --hosts n1,n2 --front-end-host "$front_end_host"
on_host head tgfs write jobs/job/@all/ctl stop
ip link set vn2 down
sleep 12
run_on_host head tgfs down
ip link set vn2 up
has_no_daemon() { on_host n2 '! pgrep -x tgfsd' &> /dev/null; }
poll_until 20 has_no_daemon || fail_case "20 s after the partition, n2 has a node server, and its rank has state $(get_remote_state n2 1)"
