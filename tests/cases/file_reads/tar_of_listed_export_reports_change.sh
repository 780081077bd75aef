#!/bin/bash
# `tar -c nodes/NODE/files/*` of an unchanged export succeeds.
# user: root
. "$CASE_COMMON"
trigger=1  # 0: nothing lists `files`.

mkdir -p export/run
echo data > export/run/result
touch -d 2020-01-01 export/run/result export/run export
start_mounted_session --simulate 1 --export app=export
if ((trigger)); then name='*'; else name=app; fi
run_command bash -c "tar -cf archive.tar mnt/nodes/sim0/files/$name"
expect_status 0
