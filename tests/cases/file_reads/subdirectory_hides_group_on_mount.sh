#!/bin/bash
# `logs/@all` is the group of the directory's files on the mount, as it is for `tgfs read`, also if the directory has a
# subdirectory. With trigger=0 it has none.
# user: root
trigger=1
. "$CASE_COMMON"
mkdir logs
echo started | tee logs/rank{0,1}.log
if ((trigger)); then mkdir logs/archive; fi
start_mounted_session --simulate 2 --export logs=logs
run_tgfs read nodes/@all/files/logs/@all
expect_output '^complete: 4 of 4'
run_command cat mnt/nodes/@all/files/logs/@all
expect_output '^complete: 4 of 4'
if ((trigger)); then
  echo archived > logs/archive/old.log
  run_command python3 -c 'import sys; print(*(open(path).readline() for path in sys.argv[1:]))' mnt/nodes/@all/files/logs/@all{,/old.log,}
  expect_equal 'member counts' '4 2 4' "$(grep -Po 'complete: \K\d+' <<< "$output" | xargs)"
fi
