#!/bin/bash
# A member whose replacement failed keeps its old file through later writes.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0..1}
if ((trigger)); then mount -t tmpfs -o size=1M tmpfs hosts/sim1; fi
head -c 900K /dev/urandom > old
head -c 800K /dev/urandom > new
for node in sim0 sim1; do cp old hosts/$node/file; done
start_session --simulate 2 --export 'data=hosts/{node}:rw'
run_command python3 -c 'import os, tgfs
data, part_size = open("new", "rb").read(), 400 << 10
with tgfs.Session() as session, session.open("nodes/@all/files/data/file", os.O_RDWR | os.O_TRUNC) as group:
    for offset in 0, part_size:
        try:
            print(group.write(data[offset : offset + part_size], offset))
        except tgfs.WriteError as error:
            print(error.report)'
expect_status 0
cmp new hosts/sim0/file
cmp -s old hosts/sim1/file || cmp -s new hosts/sim1/file ||
  fail_case "sim1 has neither the old file nor the new one after: $output"
