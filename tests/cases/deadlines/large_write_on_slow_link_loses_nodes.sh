#!/bin/bash
# The front end has a link of 20 Mbit/s, so a write of 512 KiB to 32 nodes takes 7 s, and heartbeats wait behind it.
# With timeout=60s, the write is complete.
# user: root
. "$CASE_COMMON"
trigger=1
delay_seconds=0.005
bytes_per_second=$((trigger ? 2500000 : 125000000))
start_remote_host "$delay_seconds" "$bytes_per_second"
mkdir -p data/sim{0..31}
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
tgfsd --role front_end --listen 10.0.0.1:7000 --key-file key --detach
"${on_host[@]}" tgfsd --role simulation --simulate 32 --ranks-per-node 4 --export "data=$PWD/data/{node}:rw" --join 10.0.0.1:7000 --key-file key --detach
tgfs status --wait 10s > /dev/null
head -c 512K /dev/urandom > source
run_tgfs write nodes/@all:timeout=60s/files/data/file < source
expect_output '^complete'
