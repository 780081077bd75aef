#!/bin/bash
# The session directory is on a shared file system, so the standby has its own, as launch.md requires. A node server is
# killed while its rank is stopped. `tgfs down` on the standby's host can log in to that node, and must resume the rank,
# at the latest in a further call.
# user: root
# packages: fuse3 openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

is_disk_volatile=1
start_hosts head n1 n2 spare
start_remote_rank n1 0 2
start_remote_rank n2 1 2
if ((trigger)); then session_directory=$PWD/shared_session; else session_directory=$LOCAL/other_session; fi
on_host head tgfs up --session "$session_directory" --hosts n1,n2 --standby "spare:$TGFS_SESSION"
on_host head tgfs write --session "$session_directory" jobs/job/@all/ctl stop
on_host n1 'kill -KILL $(pgrep -f "^[^ ]*tgfsd --role=node")'
wait_until on_host spare 'tgfs status | grep -q "nodes_down: 1"'
run_on_host spare tgfs down
run_on_host spare tgfs down
expect_equal "state of rank 0 after a second down with status $exit_status" S "$(get_remote_state n1 0)"
