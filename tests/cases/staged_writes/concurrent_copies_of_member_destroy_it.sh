#!/bin/bash
# Two scripts distribute the same file at the same time, each with `cp MEMBER GROUP`. Members keep their content until a
# commit, so that this command works, and the source must survive whether they succeed or not. With trigger=0 they run
# one after the other.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
head -c 50M /dev/urandom | tee original > hosts/sim0/model.bin
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
copy_member() { cp mnt/nodes/sim0/files/data/model.bin mnt/nodes/@all/files/data/model.bin && echo 0 || echo $?; }
copy_member >> statuses &
if ((trigger)); then wait_until test -e hosts/sim1/model.bin; else wait; fi
copy_member >> statuses
wait
cmp -s original hosts/sim0/model.bin ||
  fail_case "after exit statuses $(xargs < statuses), the members have $(stat -c %s hosts/sim{0,1}/model.bin | xargs) of 52428800 bytes"
