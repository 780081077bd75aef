#!/bin/bash
# A `tgfs cp` into an export is in progress when the export's file server hangs. A read of the ranks' `status` with a
# plug-in filter succeeds.
# user: root
# packages: bindfs
. "$CASE_COMMON"
trigger=1
start_file_server
trap resume_file_server EXIT
compile_plugin constant '' ''
chmod 777 storage
start_session --export "data=$PWD/remote:rw" --plugin-directory "$PWD/plugins"
start_job 2 ./program
if ((trigger)); then
  truncate -s 500M input
  "${as_user[@]}" tgfs cp input data/input &
  wait_until has_files 1 'storage/.tgfs-*'
fi
pause_file_server
run_tgfs read jobs/job/@all:filter=constant:timeout=10s/status
expect_output '^complete: 2 of 2'
