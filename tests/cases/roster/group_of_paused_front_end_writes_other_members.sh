#!/bin/bash
# A front end with a named group of rank 0 hangs. A second one, started from a copy of the session directory, selects
# rank 1 and later crashes. When the first recovers, a write to its group reaches rank 0 or fails; it never reaches rank 1.
. "$CASE_COMMON"
trigger=1
start_job 2 sleep 600
wait_until_idle
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
tgfsd --role front_end --listen 127.0.0.1:7000 --key-file key --detach
tgfsd --role node --name n1 --join 127.0.0.1:7000 --key-file key --detach
select_rank() { tgfs status --wait 10s > /dev/null; tgfs mkdir groups/suspect; tgfs write groups/suspect/select "jobs/job/@$1"; }
select_rank 0
first_pid=$(get_daemon_pid front_end)
cp -a "$TGFS_SESSION" backup
kill -STOP "$first_pid"
if ((trigger)); then (
  export TGFS_SESSION=$PWD/backup
  tgfsd --role front_end --listen 127.0.0.1:7001 --key-file key --detach
  select_rank 1
  kill -KILL "$(get_daemon_pid front_end)"
) fi
kill -CONT "$first_pid"
is_node_answering() { tgfs read nodes/@all:timeout=500ms/system/version > /dev/null 2>&1; }
wait_until is_node_answering
run_tgfs write groups/suspect/@all/ctl stop
expect_equal 'state of rank 1, which is no member' S "$(get_settled_states "${rank_pids[1]}")"
