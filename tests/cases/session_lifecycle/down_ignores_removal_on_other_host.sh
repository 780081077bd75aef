#!/bin/bash
# A node server is killed while its rank is stopped, and the user runs `tgfs remove` on the standby's host. `tgfs down`
# on the primary's host must resume the rank, or name the node with status 3 ("removed ones included").
# user: root
# packages: fuse3 openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

is_disk_volatile=1
start_hosts head n1 n2 spare
start_remote_rank n1 0 2
start_remote_rank n2 1 2
on_host head tgfs up --hosts n1,n2 --standby spare
on_host head tgfs write jobs/job/@all/ctl stop
on_host n1 'kill -KILL $(pgrep -f "^[^ ]*tgfsd --role=node")'
wait_until on_host head 'tgfs status | grep -q "nodes_down: 1"'
if ((trigger)); then on_host spare tgfs remove n1; else on_host head tgfs remove n1; fi
run_on_host head tgfs down
[[ $(get_remote_state n1 0) == S ]] || { ((exit_status == 3)) && has_output n1; } ||
  fail_case "rank 0 is still stopped after down exited with status $exit_status and the output '$output'"
