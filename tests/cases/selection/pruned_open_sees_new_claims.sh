#!/bin/bash
# In a session of 34 real nodes, reads of a job open it only on its two nodes. They still find a rank that has moved, and a
# second claim, at once.
# user: root
# packages: procps
. "$CASE_COMMON"
trigger=1
hosts=(n{1..34})
start_hosts "${hosts[@]}"
start_torch_process() { ./mock_ssh "$1" "MASTER_ADDR=head MASTER_PORT=1 RANK=$2 WORLD_SIZE=2 exec sleep $3" & }
has_process() { pgrep -xf "sleep $1" > /dev/null; }
start_torch_process n1 0 601
start_torch_process n2 1 602
wait_until has_process 601
wait_until has_process 602
start_session --hosts 'n[1-34]' --network 127.0.0.0/8
count_pruned_opens() {
  tgfs status --format json | python3 -c 'import json, sys; print(json.load(sys.stdin)["counters"]["pruned_opens"])'
}
read_nodes() { run_tgfs read jobs/torch-head-1/@all:field=node/status; }
is_read_pruned() {
  local earlier_count
  earlier_count=$(count_pruned_opens)
  read_nodes
  (($(count_pruned_opens) > earlier_count))
}
wait_until is_read_pruned
expect_output '^complete'
((trigger)) || exit 0

moved_pid=$(pgrep -xf 'sleep 602')
kill "$moved_pid"
start_torch_process n20 1 603
wait_until has_process 603
read_nodes
expect_output '^complete'
expect_output n20

wait_until is_read_pruned
start_torch_process n30 0 604
wait_until has_process 604
read_nodes
expect_output ENOTUNIQ
expect_output '^missing_members: 0$'
