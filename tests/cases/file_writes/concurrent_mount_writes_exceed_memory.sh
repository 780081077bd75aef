#!/bin/bash
# The front end stays below 256 MiB however many clients write to the mount at once. The copies of the requests that wait for
# their turn count against its budget. With trigger=0 there are 16 writers.
# user: root
. "$CASE_COMMON"
trigger=1
mount --mkdir -t tmpfs tmpfs hosts/sim0
start_mounted_session --simulate 1 --export 'data=hosts/{node}:rw'
run_command python3 - $((trigger ? 512 : 16)) << 'END'
import contextlib, os, sys, threading
data = os.urandom(2 << 20)
barrier = threading.Barrier(int(sys.argv[1]))

def write_file(descriptor):
    for _ in range(3):
        barrier.wait()
        with contextlib.suppress(OSError):
            os.pwrite(descriptor, data, 0)

for _ in range(barrier.parties):
    descriptor = os.open("mnt/nodes/@all/files/data/file", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
    threading.Thread(target=write_file, args=(descriptor,)).start()
END
expect_status 0
expect_at_most 'peak memory of the front end in MiB' 255 "$(get_memory_mib "$(get_daemon_pid front_end)" VmHWM)"
