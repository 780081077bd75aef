#!/bin/bash
# The operator ends `cp MEMBER GROUP` with a signal. The destinations may then have a prefix, but the copy's source,
# which may be the only complete file, must keep its content, as with any other cp. With trigger=0 the group lacks the
# source's node.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..2}
head -c 100M /dev/urandom | tee original > hosts/sim0/model.bin
start_mounted_session --simulate 3 --export 'data=hosts/{node}:rw'
cp mnt/nodes/sim0/files/data/model.bin "mnt/nodes/@$( ((trigger)) && echo all || echo 'sim[1-2]')/files/data/model.bin" &
copy_pid=$!
wait_until test -e hosts/sim1/model.bin
sleep 0.02
kill -TERM $copy_pid
wait $copy_pid || true
sleep 1
cmp -s original hosts/sim0/model.bin || fail_case "the source has $(stat -c %s hosts/sim0/model.bin) of its 104857600 bytes"
