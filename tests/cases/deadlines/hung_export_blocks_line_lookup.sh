#!/bin/bash
# A `tgfs cp` into an export is in progress when the export's file server hangs. The job and its debug information are
# on a healthy file system, so `tgfs stacks --lines` succeeds.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
start_file_server
trap resume_file_server EXIT
chmod 777 storage
start_session --export "data=$PWD/remote:rw"
start_job 2 ./program
if ((trigger)); then
  truncate -s 500M input
  "${as_user[@]}" tgfs cp input data/input &
  wait_until has_files 1 'storage/.tgfs-*'
fi
pause_file_server
read_stacks --lines --timeout 10s
expect_status 0
expect_output 'wait_in_collective at program.c:[0-9]+'
