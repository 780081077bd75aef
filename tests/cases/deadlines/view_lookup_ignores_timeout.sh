#!/bin/bash
# One node server hangs. `cat mnt/views/logs/syslog/@all:timeout=300ms` takes over 1.2 s, because the lookup of `syslog`
# precedes the selector and waits with the default timeout, although three nodes have shown that it is a directory.
# Expected: an open and a read each return within their timeout, also on the mount.
# user: root
# exclusive: yes
# expected_failure: race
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
