#!/bin/bash
# `cp` of a new file to a directory that all nodes share works also on a file system that ignores a change of the access time
# alone, as bindfs does. It does not fail with EEXIST and leave an empty file. With trigger=0 the nodes share a local directory.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
mkdir storage remote
if ((trigger)); then bindfs storage remote; else mount --bind storage remote; fi
echo content > source
start_mounted_session --simulate 2 --export data=remote:rw
run_command cp source mnt/nodes/@all/files/data/file
expect_status 0
expect_equal content content "$(cat storage/file)"
