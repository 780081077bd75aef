#!/bin/bash
# One node's file system hangs during a group write of 3 MiB. Its member will apply the first part, so the report calls it
# `unknown`, not `failed`. With trigger=0 the write has one part.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1} storage
bindfs -f storage hosts/sim1 &
server_pid=$!
wait_until mountpoint -q hosts/sim1
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
touch hosts/sim{0,1}/file
exec 3<> mnt/nodes/@all:offset=0/files/data/file
kill -STOP "$server_pid"
is_server_stopped() { ! grep -qv ') T ' /proc/"$server_pid"/task/*/stat; }
wait_until is_server_stopped
run_command sh -c "dd if=/dev/zero bs=$((trigger ? 3072 : 64))K count=1 >&3"
run_command cat mnt/results/last
expect_output '^unknown: sim(1|\[0-1\])$'
