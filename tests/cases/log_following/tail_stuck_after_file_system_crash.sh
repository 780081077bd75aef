#!/bin/bash
# The daemon of a node's FUSE file system, for which bindfs stands, crashes, and the operator mounts it again.
# `tgfs tail -f` then prints the log's new lines. With trigger=0 the daemon does not crash.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir storage remote
bindfs -f storage remote &
server_pid=$!
wait_until mountpoint -q remote
echo start > storage/log
start_session --simulate 1 --export "data=$PWD/remote"
tgfs tail -f --interval 100ms data/log > lines 2>&1 &
wait_until grep -q start lines
if ((trigger)); then kill -KILL "$server_pid"; wait "$server_pid" || true; fi
umount -l remote
bindfs storage remote
echo 'new line' >> remote/log
poll_until 30 grep -q 'new line' lines || fail_case "no new line: $(cat lines)"
