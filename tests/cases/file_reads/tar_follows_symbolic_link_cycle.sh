#!/bin/bash
# `tar` of an export with a symbolic link to an ancestor archives each file once. With trigger=0 there is no link.
# user: root
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
mkdir -p export/run
echo data > export/result
if ((trigger)); then ln -s .. export/run/project; fi
start_mounted_session --simulate 1 --export app=export
# The exclusion limits the depth.
run_command tar -cvf archive.tar --exclude project/run/project/run/project -C mnt/nodes/sim0/files app
expect_status 0
expect_equal 'number of copies' 1 "$(grep -c '/result$' <<< "$output")"
