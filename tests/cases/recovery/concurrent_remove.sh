#!/bin/bash
# `tgfs down` names each node that concurrent `tgfs remove` commands took off the roster.
. "$CASE_COMMON"
trigger=1
for ((attempt = 1; attempt <= 10; attempt++)); do
  start_session --front-end-only --hosts 'n[1-16]' --listen 127.0.0.1
  for name in n{1..16}; do tgfsd --role node --name "$name" --detach > /dev/null; done
  tgfs status --wait 10s > /dev/null
  kill -KILL $(tgfs topology | awk '$2 == "node" {print $4}')
  wait_until bash -c 'tgfs status | grep -q "nodes_up: 0"'
  printf '%s\n' n{1..16} | xargs --max-args=1 --max-procs=$((trigger ? 16 : 1)) tgfs remove
  run_tgfs down
  expect_output 'no confirmation from n\[1-16\]'
done
