#!/bin/bash
# One node has room for 2 MiB of a group write of 3 MiB. Whatever the form of the call, it fails or is short, the next write and the
# close fail, and the report has no `ok` member. Each member keeps its content, followed by exactly the count of an append. With
# trigger=0 the node has room.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
mount -t tmpfs -o size=$((trigger ? 2 : 64))M tmpfs hosts/sim1
truncate -s 3M source
echo old | tee hosts/sim{0,1}/file
start_session_that_cannot_trace --simulate 2 --export 'data=hosts/{node}:rw'
group=mnt/nodes/@all:timeout=60s/files/data/file
run_command python3 - $group << 'END'
import errno, mmap, os, sys
SIZE = 3 << 20
source = os.open("source", os.O_RDONLY)
calls = [lambda descriptor: os.write(descriptor, bytes(SIZE)),
         lambda descriptor: os.writev(descriptor, [b"header", bytes(SIZE - 6)]),
         lambda descriptor: os.write(descriptor, mmap.mmap(source, SIZE, prot=mmap.PROT_READ)),
         lambda descriptor: os.write(descriptor, mmap.mmap(-1, SIZE)),
         lambda descriptor: os.sendfile(descriptor, source, 0, SIZE)]

def get_result(function, *arguments):
    try:
        return function(*arguments)
    except OSError as error:
        return -error.errno

for flag, call in [(os.O_TRUNC, call) for call in calls] + [(os.O_APPEND, call) for call in calls[:-1]]:
    descriptor = os.open(sys.argv[1], os.O_WRONLY | flag)
    count = get_result(call, descriptor)
    assert count < SIZE
    assert get_result(os.write, descriptor, b"rest") == get_result(os.close, descriptor) == -errno.EIO
    report = open("mnt/results/last").read()
    assert "0 of 2 members ok" in report and "No space left" in report, report
    for path in ("hosts/sim0/file", "hosts/sim1/file"):
        assert os.stat(path).st_size == len("old\n") + (max(count, 0) if flag == os.O_APPEND else 0)
        os.truncate(path, len("old\n"))
END
expect_status 0
# bash ignores an error of close.
head -c 3M /dev/zero > hosts/sim1/filler || true
run_command bash -c "echo new > $group"
expect_status 1
expect_equal contents 'old old' "$(cat hosts/sim{0,1}/file | xargs)"
# Neither an empty replacement nor the commit of what fits needs further space.
: > $group
rm hosts/sim1/filler
head -c 2M /dev/zero > $group
expect_equal sizes '2097152 2097152' "$(stat -c %s hosts/sim{0,1}/file | xargs)"
