#!/bin/bash
# One client's writes of 512 KiB saturate the front end's link of 50 Mbit/s for 2.7 s each, so TCP loses packets.
# Every `resume` of another client is complete.
# user: root
. "$CASE_COMMON"
trigger=1
delay_seconds=0.001
bytes_per_second=6250000
start_remote_host "$delay_seconds" "$bytes_per_second"
mkdir -p data/sim{0..31}
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
tgfsd --role front_end --listen 10.0.0.1:7000 --key-file key --detach
"${on_host[@]}" tgfsd --role simulation --simulate 32 --ranks-per-node 4 --export "data=$PWD/data/{node}:rw" --join 10.0.0.1:7000 --key-file key --detach
tgfs status --wait 10s > /dev/null
head -c $((trigger ? 524288 : 512)) /dev/urandom > source
while :; do tgfs write nodes/@all:timeout=60s/files/data/file < source &> /dev/null || true; done &
for ((deadline = SECONDS + 14; SECONDS < deadline; )); do
  sleep 0.3
  run_tgfs write jobs/sim/@all:timeout=30s/ctl resume
  expect_output '^complete'
done
