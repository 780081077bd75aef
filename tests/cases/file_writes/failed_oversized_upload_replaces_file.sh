#!/bin/bash
# A write to `upload/` that is longer than SIZE fails, and its `failed` members keep their old files.
# user: root
. "$CASE_COMMON"
trigger=1  # 0: SIZE ends within a part.

mkdir export
echo old > export/file
start_mounted_session --simulate 1 --export data=export:rw
exec 3> mnt/nodes/@all:timeout=30s/upload/data/file
echo $(((2 << 20) + (trigger ? 0 : 5))) >&3
run_command sh -c 'dd if=/dev/zero bs=3M count=1 >&3'
run_command cat mnt/results/last
expect_output '^partial'
if has_output '^failed: sim0$'; then expect_equal 'size of the failed member' 4 "$(stat -c %s export/file)"; fi
