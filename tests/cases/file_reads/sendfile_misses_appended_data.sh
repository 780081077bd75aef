#!/bin/bash
# sendfile on a descriptor of the mount copies data that was appended a second ago.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
echo first > export/log
start_mounted_session --simulate 1 --export "data=$PWD/export"
run_command python3 -c 'import errno, os, sys, time
def copy_available_bytes(descriptor):
    try:
        if sys.argv[1] == "1":
            return os.sendfile(1, descriptor, None, 4096)
    except OSError as error:
        assert error.errno == errno.EINVAL
    os.write(1, os.read(descriptor, 4096))
descriptor = os.open("mnt/nodes/sim0/files/data/log", os.O_RDONLY)
copy_available_bytes(descriptor)
os.system("echo second >> export/log")
time.sleep(1)
copy_available_bytes(descriptor)' "$trigger"
expect_equal 'copied lines' 'first second' "$(xargs <<< "$output")"
