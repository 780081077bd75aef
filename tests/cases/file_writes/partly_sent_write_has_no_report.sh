#!/bin/bash
# A write that a full budget refuses, also after its first part, commits nothing, and its close fails. Each other write is whole.
# user: root
. "$CASE_COMMON"
trigger=1  # 0: the writes fit into the front end's budget.

mkdir -p hosts/sim{0,1}
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 - $((trigger ? 128 : 16)) << 'END'
import contextlib, os, sys, threading
data = bytes(2 << 20)

def write_data(index, descriptor):
    barrier.wait()
    size = 0
    with contextlib.suppress(OSError):
        size = os.write(descriptor, data)
    try:
        os.close(descriptor)
        assert size == len(data)
    except OSError:
        size = 0
    sizes = {os.path.getsize(f"hosts/sim{node}/{index}") for node in (0, 1)}
    print("consistent" if sizes == {size} else f"expected {size} bytes, got {sizes}")

paths = [f"mnt/nodes/@all:timeout=30s/files/data/{index}" for index in range(int(sys.argv[1]))]
barrier = threading.Barrier(len(paths))
threads = [threading.Thread(target=write_data, args=(index, os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)))
           for index, path in enumerate(paths)]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
END
expect_status 0
expect_output consistent
reject_output 'expected|Error'
