#!/bin/bash
# The read-ahead buffer of an idle descriptor, as of `cat FILE | less`, is unusable after 200 ms. It is a cache, so it gives its
# memory back before another client's call fails with ENOMEM. With trigger=0 the descriptors read too little for a read-ahead.
# With the default budget it takes 26 descriptors.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
head -c 40M /dev/urandom > hosts/sim0/log
for node in sim0 sim1; do head -c 4M /dev/urandom | base64 > hosts/$node/table; done
start_mounted_session --simulate 2 --memory-budget 48 --export 'data=hosts/{node}'
python3 - $((trigger ? 17 * 8 : 8)) << 'END' &
import os, signal, sys
for index in range(9):
    descriptor = os.open("mnt/nodes/sim0/files/data/log", os.O_RDONLY)
    os.lseek(descriptor, index * 4097, os.SEEK_SET)
    for _ in range(int(sys.argv[1])):
        os.read(descriptor, 1 << 17)
open("ready", "w").close()
signal.pause()
END
wait_until has_files 1 ready
can_read_group() { run_tgfs diff -q data/table; ((exit_status == 0)); }
poll_until 20 can_read_group > /dev/null || expect_status 0
