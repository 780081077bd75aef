#!/bin/bash
# On the mount, an open with O_APPEND or O_TRUNC is two operations. They share one timeout, also if one node server
# hangs before the open and another during it.
# user: root
# exclusive: yes
. "$CASE_COMMON"
trigger=1

for node in sim{0..3}; do mkdir "$node"; echo booted > "$node/log"; done
start_mounted_session --simulate 4 --export "data=$PWD/{node}:rw"
path=mnt/nodes/@all:timeout=1s/files/data/log
second_pid=$(get_daemon_pid sim2)
kill -STOP "$(get_daemon_pid sim3)"
(sleep 0.4; kill -STOP "$second_pid") &

run_command python3 - "$path" "$trigger" << 'END'
import os, sys, time
start_time = time.monotonic()
os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND * int(sys.argv[2]))
print(round((time.monotonic() - start_time) * 1000))
END
expect_status 0
expect_at_most 'milliseconds for an open with timeout=1s' 1100 "$output"
