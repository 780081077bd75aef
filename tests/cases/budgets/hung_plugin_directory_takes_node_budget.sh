#!/bin/bash
# A plug-in read of a local log times out because the file server of the plug-in directory hangs. A later read of
# that log with a built-in filter is complete. With trigger=0 there is no such read.
# user: root
# packages: bindfs
trigger=1
. "$CASE_COMMON"
compile_plugin total '' ''
start_file_server
cp plugins/total.so storage/
mkdir local
{ echo 1; head -c 50M /dev/zero; } > local/app.log
start_session --simulate 1 --export local=local --plugin-directory remote
run_tgfs read nodes/@all:filter=total:timeout=30s/files/local/app.log
expect_status 0
pause_file_server
trap resume_file_server EXIT
if ((trigger)); then run_tgfs read nodes/@all:filter=total:timeout=1s/files/local/app.log; fi
is_log_readable() { run_tgfs read nodes/@all:filter=sum/files/local/app.log; ((exit_status == 0)); }
poll_until 30 is_log_readable || fail_case "the local log stays unreadable: $output"
