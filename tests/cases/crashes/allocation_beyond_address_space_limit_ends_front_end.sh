#!/bin/bash
# The front end may map 64 MiB more, which is less than its memory budget. A read of 60 MiB may fail, but the front end
# survives. With trigger=0 it has no such limit.
. "$CASE_COMMON"
trigger=1
ulimit -c 0
mkdir export
head -c 60M < <(yes || true) > export/file
start_session --simulate 1 --export data=export
front_end_pid=$(get_daemon_pid front_end)
((!trigger)) || prlimit --pid "$front_end_pid" --as=$((($(get_memory_mib "$front_end_pid" VmSize) + 64) << 20))
tgfs read nodes/@all:timeout=20s:max_bytes=100000000/files/data/file > /dev/null || true
run_tgfs read jobs/sim/0/status
expect_status 0
