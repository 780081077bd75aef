#!/bin/bash
# A file is copied from one node to the others, which share its directory. The copy is interrupted, as by Ctrl-C. Its
# source must keep its content. Only the source's node knows of the reader, so the others commit the prefix to the same
# file. With trigger=0 the group includes the source's node.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir shared
head -c 100M /dev/urandom | tee original > shared/model.bin
start_mounted_session --simulate 3 --export "data=$PWD/shared:rw"
cp mnt/nodes/sim0/files/data/model.bin "mnt/nodes/@$( ((trigger)) && echo 'sim[1-2]' || echo all)/files/data/model.bin" &
copy_pid=$!
has_written() { (($(awk '$1 == "wchar:" {print $2}' "/proc/$copy_pid/io") > 1000000)); }
wait_until has_written
kill -TERM $copy_pid
wait $copy_pid || true
expect_equal 'size of the source' 104857600 "$(stat -c %s shared/model.bin)"
cmp original shared/model.bin
