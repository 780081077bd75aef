#!/bin/bash
# `tgfs down` runs while `cp MEMBER GROUP` commits on slow storage (20 MB/s). No daemon crashes. Each member must end
# with its old or its new content, and the source with its own, so the session must finish a commit that has begun. With
# trigger=0 `tgfs down` follows the copy.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir -p storage/sim{0,1} remote
head -c 60M /dev/urandom | tee original > storage/sim0/model.bin
echo old > storage/sim1/model.bin
bindfs --write-rate=20M storage remote
start_mounted_session --simulate 2 --export "data=$PWD/remote/{node}:rw"
cp mnt/nodes/sim0/files/data/model.bin mnt/nodes/@all/files/data/model.bin &
copy_pid=$!
is_committing() { (($(stat -c %s storage/sim0/model.bin) < 60 << 20)) || ! kill -0 $copy_pid 2> /dev/null; }
if ((trigger)); then poll_until 60 is_committing; else wait $copy_pid; fi
run_tgfs down
wait $copy_pid || true
sleep 1
cmp -s original storage/sim0/model.bin ||
  fail_case "the members have $(stat -c %s storage/sim{0,1}/model.bin | xargs) of 62914560 bytes after <$output>"
