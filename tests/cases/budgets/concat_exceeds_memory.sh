#!/bin/bash
# One read with `filter=concat` of 8,192,000 short contents, which are within max_bytes and the limit on members. The
# read may succeed or fail with ENOMEM, but the front end stays below 256 MiB. With trigger=0 the filter is `classes`.
# exclusive: yes
trigger=1
. "$CASE_COMMON"
start_session --simulate 256 --ranks-per-node 32000
front_end_pid=$(get_daemon_pid front_end)
filter=classes
if ((trigger)); then filter=concat; fi
tgfs read "jobs/sim/@all:filter=$filter:field=state:timeout=60s/status" | sed -n 1p
expect_at_most 'peak memory of the front end in MiB' 256 "$(get_memory_mib "$front_end_pid" VmHWM)"
