#!/bin/bash
# A node server runs under a small `ulimit -v`. Its threads leave address space to its allocations, so it may fail a
# read, but does not abort. With 150 MB, it reads the stacks.
trigger=1
. "$CASE_COMMON"
ulimit -c 0
start_job 8 sleep 600
is_node_up() { tgfs topology | grep -q ' node .* up'; }
limits_kib=(unlimited)
if ((trigger)); then limits_kib=(55000 60000 65000 70000 80000 150000); fi
for limit_kib in "${limits_kib[@]}"; do
  tgfsd --role front_end --detach
  (ulimit -v "$limit_kib"; exec tgfsd --role node --name n1) &
  node_server_pid=$!
  wait_until is_node_up
  run_tgfs read jobs/job/@all:timeout=10s/stack
  read_status=$exit_status
  run_tgfs down
  wait "$node_server_pid" || fail_case "the node server ended with status $? under a limit of $limit_kib KiB"
done
expect_equal 'exit status of the last read' 0 "$read_status"
