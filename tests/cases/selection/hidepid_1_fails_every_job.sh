#!/bin/bash
# With the mount option hidepid=1 of /proc, an unrelated process that is not dumpable does not affect the jobs.
# user: root
# packages: openssh-client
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
