#!/bin/bash
# After a group write has failed with EIO, the next read of its descriptor is no `complete` result, also if a full budget
# refused a later part of the write.
# user: root
. "$CASE_COMMON"
trigger=1  # 0: the writes fit into the front end's budget.

mkdir -p hosts/sim{0,1}
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 - $((trigger ? 128 : 16)) << 'END'
import contextlib, errno, os, sys, threading
data = bytes(2 << 20)
failed_descriptors = []

def write_data(descriptor):
    barrier.wait()
    try:
        os.write(descriptor, data)
    except OSError as error:
        if error.errno == errno.EIO:
            failed_descriptors.append(descriptor)

paths = [f"mnt/nodes/@all:timeout=30s:length=1/files/data/{index}" for index in range(int(sys.argv[1]))]
barrier = threading.Barrier(len(paths))
threads = [threading.Thread(target=write_data, args=(os.open(path, os.O_RDWR | os.O_CREAT),)) for path in paths]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
for descriptor in failed_descriptors:
    with contextlib.suppress(OSError):  # The budget can refuse the report too.
        print(os.read(descriptor, 100).decode().splitlines()[0])
END
expect_status 0
reject_output '^complete'
