#!/bin/bash
# Each form of a write that the kernel splits leaves the members with the same count and content as a local file. With
# trigger=0 the kernel splits none of them.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
head -c 3M /dev/urandom > hosts/sim0/source
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 - $((trigger ? 3 << 20 : 1 << 16)) << 'END'
import ctypes, mmap, os, resource, sys
size = int(sys.argv[1])
data = os.urandom(size)
libc = ctypes.CDLL(None)
memories = [mmap.mmap(-1, size, flags) for flags in (mmap.MAP_PRIVATE, mmap.MAP_SHARED)]
addresses = [ctypes.addressof(ctypes.c_char.from_buffer(memory)) for memory in memories]
for address in addresses: libc.mprotect(ctypes.c_void_p(address + size // 2), 1, 0)
mapping = mmap.mmap(os.open("mnt/nodes/sim0/files/data/source", os.O_RDONLY), size, mmap.MAP_PRIVATE, mmap.PROT_READ)

def write_file(path, flags):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC | flags)
    resource.setrlimit(resource.RLIMIT_FSIZE, (size - 5, -1))
    counts = [os.write(descriptor, data)]
    resource.setrlimit(resource.RLIMIT_FSIZE, (-1, -1))
    counts += [
        os.write(descriptor, b"x" * size),
        os.write(descriptor, b"x" * size),
        os.writev(descriptor, [data[index : index + index % 7] for index in range(size // 4096)]),
        os.pwrite(descriptor, data, 17),
        *(libc.write(descriptor, ctypes.c_void_p(address), size) for address in addresses),
        os.write(descriptor, b"separator"),
        os.write(descriptor, mapping),
    ]
    os.close(descriptor)
    return counts

for flags in 0, os.O_APPEND:
    expected, actual = write_file("local", flags), write_file("mnt/nodes/@all:timeout=30s/files/data/file", flags)
    assert actual == expected, (actual, expected)
    for node in "sim0", "sim1":
        assert open(f"hosts/{node}/file", "rb").read() == open("local", "rb").read(), (node, flags)
END
expect_status 0
