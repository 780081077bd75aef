#!/bin/bash
# A job without a size has ranks 0-1 on host a and 2-3 on host b. One read misses host a, which then recovers. After both
# ranks of host b have exited, `@all` is partial.
# packages: procps
. "$CASE_COMMON"
trigger=1
tgfsd --role front_end --detach
start_host() {
  unshare --map-current-user --pid --fork --mount-proc bash -c "
    for rank in $2; do PMI_JOBID=job PMI_RANK=\$rank sleep $3 & done
    tgfsd --role node --name $1; true" &
}
# Usage: find_pids COMMAND_LINE. The topology has the PIDs of the nodes' own namespaces.
find_pids() { ps -eo pid=,args= | awk -v expected="$1" '{pid = $1; $1 = ""} $0 == " " expected {print pid}'; }
start_host a '0 1' 600
sleep 0.1  # The hosts' ranks have equal PIDs, so their start times must differ.
start_host b '2 3' 601
are_nodes_up() { [[ $(tgfs topology | grep -c ' node .* up') == 2 ]]; }
wait_until are_nodes_up
wait_until_idle
run_tgfs read jobs/job/@all/cmdline
expect_output '^complete: 4 '
node_server_pid=$(find_pids 'tgfsd --role node --name a')
((!trigger)) || kill -STOP "$node_server_pid"
run_tgfs read jobs/job/@all:timeout=300ms/cmdline
kill -CONT "$node_server_pid"
find_pids 'sleep 601' | xargs kill -KILL
sleep 1
wait_until are_nodes_up
run_tgfs read jobs/job/@all/cmdline
expect_status 3
expect_output '^missing_members: .*\b3\b'
