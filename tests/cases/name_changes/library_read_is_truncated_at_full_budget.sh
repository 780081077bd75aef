#!/bin/bash
# Python tools read large files with read_bytes at the same time, with the default memory budget. Each must get the whole
# content or an error. The front end repeats a read that lacks memory with a smaller size, and the library takes that
# short read for the end of the file. With trigger=0 they read one after the other.
. "$CASE_COMMON"
trigger=1
head -c 40M /dev/urandom > original
for node in sim{0..31}; do mkdir -p "hosts/$node"; ln original "hosts/$node/checkpoint"; done
start_session --simulate 32 --ranks-per-node 1 --export 'data=hosts/{node}'
run_command python3 - $trigger << 'END'
import concurrent.futures, sys, tgfs
def read_size(index):
    try:
        with tgfs.Session() as session:
            return len(session.read_bytes(f"nodes/sim{index}/files/data/checkpoint"))
    except OSError:
        return None
with concurrent.futures.ThreadPoolExecutor(32 if sys.argv[1] == "1" else 1) as pool:
    print(*(size for size in pool.map(read_size, range(32)) if size not in (None, 40 << 20)))
END
expect_status 0
expect_equal 'sizes of the incomplete contents' '' "$output"
