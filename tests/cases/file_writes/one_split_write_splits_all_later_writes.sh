#!/bin/bash
# An append of 4 MiB is contiguous, also after a write that the front end could not read from the caller's memory.
# user: root
. "$CASE_COMMON"
trigger=1  # 0: the first write is from ordinary memory too.

mkdir -p export
head -c 4M /dev/zero > export/source
start_mounted_session --simulate 1 --export data=export:rw
run_command python3 - $trigger << 'END'
import mmap, os, sys, threading
size = 4 << 20
mapping = mmap.mmap(os.open("mnt/nodes/sim0/files/data/source", os.O_RDONLY), size, mmap.MAP_PRIVATE, mmap.PROT_READ)

barrier = threading.Barrier(2)

def append_records(descriptor, record):
    os.write(descriptor, mapping if int(sys.argv[1]) else bytes(size))
    barrier.wait()
    for _ in range(6):
        assert os.write(descriptor, record) == size

threads = []
for letter in b"a", b"b":
    descriptor = os.open("mnt/nodes/@all:timeout=30s/files/data/file", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    threads.append(threading.Thread(target=append_records, args=(descriptor, letter * size)))
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
file = open("export/file", "rb")
print("mixed records:", sum(record.count(record[:1]) != size for record in iter(lambda: file.read(size), b"")))
END
expect_output '^mixed records: 0$'
