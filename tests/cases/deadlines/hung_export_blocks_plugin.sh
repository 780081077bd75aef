#!/bin/bash
# A `tgfs cp` into an export is in progress when the export's file server hangs. A read of the ranks' `status` with a
# plug-in filter then times out for every member: the forked plug-in process closes the inherited descriptor of the
# upload, and close(2) flushes on FUSE and NFS. Expected: a hung file system costs only what depends on it.
# user: root
# packages: bindfs
# expected_failure: strict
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
