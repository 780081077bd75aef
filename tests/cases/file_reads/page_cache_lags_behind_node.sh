#!/bin/bash
# A process of the node overwrites a file. The next sendfile, splice and access to a mapping each give the new bytes. With
# trigger=0 they follow after 1 s.
# user: root
# expected_failure: race
. "$CASE_COMMON"
trigger=1
mkdir export
printf old > export/file
start_mounted_session --simulate 1 --export data=export
run_command python3 - $trigger << 'END'
import mmap, os, sys, time
descriptor = os.open("mnt/nodes/sim0/files/data/file", os.O_RDONLY)
mapping = mmap.mmap(descriptor, 3, mmap.MAP_PRIVATE, mmap.PROT_READ)
read_end, write_end = os.pipe()
def read_contents():
    os.sendfile(write_end, descriptor, 0, 3)
    os.splice(descriptor, write_end, 3, 0)
    return b" ".join([os.read(read_end, 3), os.read(read_end, 3), mapping[:]]).decode()
read_contents()
os.write(os.open("export/file", os.O_WRONLY), b"new")
time.sleep(1 - int(sys.argv[1]))
print(read_contents())
END
expect_equal 'contents from sendfile, splice and mmap' 'new new new' "$output"
