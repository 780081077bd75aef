#!/bin/bash
# One node server hangs. `cat mnt/views/logs/syslog/@all:timeout=300ms` keeps its timeout, because the lookup of
# `syslog` ends when two nodes have shown that it is a directory.
# user: root
# exclusive: yes
. "$CASE_COMMON"
trigger=1

for node in sim{0..3}; do mkdir "$node"; echo booted > "$node/syslog"; done
printf '[views.logs]\nsubtree = "files/logs"\n' > views.toml
start_mounted_session --simulate 4 --export "logs=$PWD/{node}" --views views.toml
path=mnt/nodes/@all:timeout=300ms/files/logs/syslog
((!trigger)) || path=mnt/views/logs/syslog/@all:timeout=300ms

kill -STOP "$(get_daemon_pid sim3)"
start_time=$(get_time_ms)
run_command cat "$path"
duration_ms=$(($(get_time_ms) - start_time))
expect_output '^partial'
expect_at_most 'milliseconds for an open and a read with timeout=300ms' 900 "$duration_ms"
