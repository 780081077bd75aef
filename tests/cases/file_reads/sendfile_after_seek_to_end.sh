#!/bin/bash
# After a seek to the end of a group file and back, sendfile returns 0, which means an empty file. It must fail with
# EINVAL or copy the content.
# user: root
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
start_mounted_session --simulate 4
run_command python3 -c 'import errno, os, sys
source, destination = os.open("mnt/jobs/sim/@all/stack", os.O_RDONLY), os.open("copy", os.O_WRONLY | os.O_CREAT)
if sys.argv[1] == "1":
    os.lseek(source, 0, os.SEEK_END)
    os.lseek(source, 0, os.SEEK_SET)
try:
    print("byte_count:", os.sendfile(destination, source, 0, 1 << 20))
except OSError as error:
    print(errno.errorcode[error.errno])' $trigger
expect_output '^(EINVAL|byte_count: [1-9])'
