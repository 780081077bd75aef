#!/bin/bash
# /proc has the mount option hidepid=1, and the user runs one unrelated process that is not dumpable, such as ssh-agent.
# Opening its directory fails with EPERM, which fails the whole process scan, so no job of that node can be read.
# Expected: jobs are found without preparation; a process costs only the members that depend on it.
# user: root
# packages: openssh-client
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
use_unprivileged_user
mount -o remount,hidepid=1 /proc
start_job 2 sleep 600
start_session
if ((trigger)); then "${as_user[@]}" ssh-agent > /dev/null; fi
sleep 0.5
run_tgfs stacks job
expect_status 0
expect_output '^complete: job job, 2 ranks'
