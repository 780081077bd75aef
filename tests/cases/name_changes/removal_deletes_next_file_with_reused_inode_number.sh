#!/bin/bash
# Eight nodes share a directory, each through its own FUSE mount that works with paths. A job creates its next result as soon
# as the previous one is gone, and ext4 gives it the same inode number. One `tgfs rm` must remove one file. With trigger=0
# only one node removes.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir -p storage hosts/sim{0..7}
for node in sim{0..7}; do bindfs -o entry_timeout=0,attr_timeout=0 storage "hosts/$node"; done
start_session --simulate 8 --ranks-per-node 1 --export 'data=hosts/{node}:rw'
python3 - << 'END' &
import itertools, os, time
for number in itertools.count(1):
    with open("storage/result", "x") as file:
        file.write(f"{number}\n")
    while os.path.exists("storage/result"):
        time.sleep(0.0002)
END
for round in {1..40}; do
  wait_until test -s storage/result
  tgfs rm -w "$( ((trigger)) && echo all || echo sim0)" data/result
done
wait_until test -s storage/result
expect_equal 'files that 40 removals deleted' 40 $(($(< storage/result) - 1))
