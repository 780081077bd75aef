#!/bin/bash
# With a member's node down, `>` to a named group on the mount leaves each live node the old or the whole new content.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..2}
printf 'old 1\nold 2\n' | tee hosts/sim{0..2}/input > /dev/null
start_mounted_session --simulate 3 --export 'data=hosts/{node}:rw'
mkdir mnt/groups/workers
echo nodes/@all > mnt/groups/workers/select
if ((trigger)); then kill_daemon sim2; fi
run_command bash -c '{ echo new 1; echo new 2; } > mnt/groups/workers/@all/files/data/input'
output=$(paste -sd'|' hosts/sim0/input)
expect_output '^(old 1\|old 2|new 1\|new 2)$'
