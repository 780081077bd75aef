#!/bin/bash
# The session directory, and so the daemons' logs, hang. A read with a plug-in from a local directory needs nothing
# from it, and is complete. With trigger=0 the filter is built in.
# user: root
# packages: bindfs
trigger=1
. "$CASE_COMMON"
compile_plugin total '' ''
start_flushing_file_server
export TGFS_SESSION=$PWD/remote/session
start_job 1 sleep 600
start_mounted_session --plugin-directory plugins
filter=count
if ((trigger)); then filter=total; fi
kill -STOP "$file_server_pid"
trap resume_file_server EXIT
run_command cat "mnt/jobs/job/@all:filter=$filter/cmdline"
expect_output '^complete'
