#!/bin/bash
# A program opens a group whose members differ in size, empties it, and writes blocks in reverse order. One block starts
# at the old size of the largest member. Each write succeeds. With trigger=0 the old sizes are equal.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
head -c 8192 /dev/urandom > hosts/sim0/data
head -c $((trigger ? 4096 : 8192)) /dev/urandom > hosts/sim1/data
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 -c '
with open("mnt/nodes/@all/files/data/data", "r+b", buffering=0) as file:
    file.truncate(0)
    for index in reversed(range(4)):
        file.seek(index * 4096)
        file.write(b"x" * 4096)'
expect_status 0
expect_equal 'written bytes on sim1' 16384 "$(tr -cd x < hosts/sim1/data | wc -c)"
