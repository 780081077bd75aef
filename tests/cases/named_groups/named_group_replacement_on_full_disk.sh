#!/bin/bash
# A library write of over 512 KiB with O_TRUNC to one member of a named group is staged, so a full disk leaves the old
# file.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir export
mount -t tmpfs -o size=1M tmpfs export
echo 'old content' > export/file
start_session --simulate 1 --export "data=$PWD/export:rw"
tgfs mkdir groups/all
tgfs write groups/all/select nodes/@all
directory=nodes
if ((trigger)); then directory=groups/all; fi
run_command python3 -c 'import sys, tgfs
tgfs.Session().write_bytes(sys.argv[1], b"n" * (2 << 20))' $directory/sim0/files/data/file
expect_status 1
expect_equal 'start of the file after the failed replacement' 'old content' "$(head -c 20 export/file)"
