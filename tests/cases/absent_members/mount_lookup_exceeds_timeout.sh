#!/bin/bash
# Every open returns within its `timeout`, or 250 ms later. The node server that has a directory hangs. On the mount,
# the lookup of an exported directory in a view precedes the selector, and takes seconds although the path has
# `timeout=300ms`.
# user: root
# packages: fuse3
# expected_failure: strict
. "$CASE_COMMON"
trigger=1

mkdir -p data/sim{0..3} data/sim3/logs
touch data/sim3/logs/output
printf '[views.data]\nsubtree = "files/data"\n' > views.toml
start_mounted_session --simulate 4 --export "data=$PWD/data/{node}" --views views.toml

((!trigger)) || kill -STOP "$(get_daemon_pid sim3)"
start_time=$(get_time_ms)
run_command cat mnt/views/data/logs/output/@all:timeout=300ms
check_known_issue expect_at_most 'ms for an open and a read with timeout=300ms' 1500 $(($(get_time_ms) - start_time))
