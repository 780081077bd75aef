#!/bin/bash
# A node server stays below 256 MiB during concurrent appends just above the size up to which it joins the parts.
# user: root
. "$CASE_COMMON"
trigger=1  # 0: each append has 16 MiB.

mkdir export
start_mounted_session --simulate 1 --export data=export:rw
run_command python3 - $(((16 << 20) + (trigger << 18))) << 'END'
import concurrent.futures, os, sys
data = bytes(int(sys.argv[1]))
flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND
descriptors = [os.open(f"mnt/nodes/@all:timeout=30s/files/data/{index}", flags) for index in range(32)]
assert set(concurrent.futures.ThreadPoolExecutor(32).map(lambda descriptor: os.write(descriptor, data), descriptors)) == {len(data)}
END
expect_status 0
expect_at_most 'peak memory of the node server in MiB' 256 "$(get_memory_mib "$(get_daemon_pid sim0)" VmHWM)"
