#!/bin/bash
# `tar -c` of an unchanged exported directory exits with status 0. A directory's times on the mount are the current time, so
# tar reports "file changed as we read it" whenever it takes a second.
# user: root
. "$CASE_COMMON"
trigger=1  # 0: tar archives the file without its directory.

mkdir -p export/logs
head -c 300k /dev/urandom > export/logs/data
start_mounted_session --simulate 1 --export app=export
if ((trigger)); then path=logs; else path=logs/data; fi
run_command bash -o pipefail -c "tar -C mnt/nodes/sim0/files/app -c $path | { head -c 1; sleep 1.1; cat; } > archive.tar"
expect_status 0
