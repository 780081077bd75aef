#!/bin/bash
# One client reads 16 MiB of distinct files over a link of 10 Mbit/s with a round trip of 300 ms.
# Meanwhile another client's `resume` with the
# default timeout is complete. With trigger=0 the files have 16 KiB in total.
# user: root
trigger=1
. "$CASE_COMMON"
start_remote_host 0.15 1250000
for node in sim{0..15}; do
  mkdir -p "data/$node"
  head -c $((trigger ? 786432 : 768)) /dev/urandom | base64 > "data/$node/app.log"
done
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
tgfsd --role front_end --listen 10.0.0.1:7000 --key-file key --fan-out 4 --detach
"${on_host[@]}" tgfsd --role simulation --simulate 16 --ranks-per-node 4 --fan-out 4 --export "data=$PWD/data/{node}" \
  --join 10.0.0.1:7000 --key-file key --detach
tgfs status --wait 10s > /dev/null
get_received_bytes() { awk '$1 == "tun0:" {print $2}' /proc/net/dev; }
min_received_bytes=$(($(get_received_bytes) + (trigger ? 200000 : 0)))
has_transfer_started() { (($(get_received_bytes) >= min_received_bytes)); }
tgfs read nodes/@all:timeout=60s/files/data/app.log > /dev/null &
wait_until has_transfer_started
for _ in 1 2; do
  run_tgfs write jobs/sim/@all/ctl resume
  expect_output '^complete'
done
