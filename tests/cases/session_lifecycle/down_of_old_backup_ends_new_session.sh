#!/bin/bash
# A copy of the directory of an ended session with --front-end-host is left over. `tgfs down` on that copy must not
# touch a later session at the original path, which has another key: its rank stays stopped.
# user: root
# packages: fuse3 openssh-client openssh-server procps
. "$CASE_COMMON"
. "${CASE_COMMON%/*}/ssh_hosts.sh"
trigger=1

start_hosts head n1
start_remote_rank n1 0 1
if ((trigger)); then front_end_host=n1; else front_end_host=localhost; fi
on_host head "tgfs up --hosts n1 --front-end-host $front_end_host && cp -a $TGFS_SESSION $LOCAL/backup && tgfs down"
on_host head "tgfs up --hosts n1 --front-end-host $front_end_host && tgfs write jobs/job/@all/ctl stop"
run_on_host head tgfs down --session "$LOCAL/backup"
run_on_host head tgfs read jobs/job/@all:filter=count/status
expect_equal "state of the stopped rank, and first word of <$output>" 'T complete:' "$(get_remote_state n1 0) ${output%% *}"
