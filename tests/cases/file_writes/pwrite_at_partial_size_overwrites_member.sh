#!/bin/bash
# A pwrite at the size that fstat gave overwrites no member's bytes, also if the largest member missed the fstat.
# user: root
. "$CASE_COMMON"
trigger=1  # 0: every node answers the fstat.

mkdir -p hosts/sim{0,1}
seq 3 > hosts/sim0/file
seq 100 > hosts/sim1/file
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
node_pid=$(get_daemon_pid sim1)
exec 3<> mnt/nodes/@all/files/data/file
((!trigger)) || pause_daemon sim1
size=$(stat -c %s - <&3)
kill -CONT "$node_pid"
is_node_up() { ! is_daemon_absent sim1; }
wait_until is_node_up
run_command python3 -c "import os; os.pwrite(3, b'record', $size)"
expect_equal 'old lines of sim1' "$(seq 100 | xargs)" "$(head -100 hosts/sim1/file | xargs)"
