#!/bin/bash
# Node.js appends almost 1 MiB to a single file on the mount. The node stages it, and its commit at the close fills the
# disk. If the program succeeds, the file must have all bytes. libuv takes EINPROGRESS from close for success, as POSIX
# allows. With trigger=0 the disk has room.
# user: root
# packages: bindfs nodejs
. "$CASE_COMMON"
trigger=1
mkdir storage remote
mount -t tmpfs -o size=$((trigger ? 1500 : 4000))k tmpfs storage
bindfs storage remote
start_mounted_session --simulate 1 --export "data=$PWD/remote:rw"
run_command node -e 'require("fs").appendFileSync("mnt/nodes/sim0/files/data/log", Buffer.alloc(1044481, "x"))'
((exit_status == 0)) || exit 0
expect_equal 'size after exit status 0' 1044481 "$(stat -c %s storage/log)"
