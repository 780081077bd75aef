#!/bin/bash
# A large write ends once no member can complete it, instead of taking an operation for each further part.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1  # 0: the write has 1 MiB.

mkdir -p export storage
bindfs -f storage export &
server_pid=$!
wait_until mountpoint -q export
start_mounted_session --simulate 1 --export data=export:rw
exec 3> mnt/nodes/@all/files/data/file
kill -STOP "$server_pid"
is_server_stopped() { ! grep -qv ') T ' /proc/"$server_pid"/task/*/stat; }
wait_until is_server_stopped
get_operation_count() { tgfs status | awk '$1 == "operations:" {print $2}'; }
start_count=$(get_operation_count)
run_command python3 -c "import os; os.write(3, bytes($((trigger ? 160 : 1)) << 20))"
expect_output 'Input/output error'
expect_at_most 'operation count' 10 $(($(get_operation_count) - start_count))
