#!/bin/bash
# `@all` names a symbolic link whose target is in a directory without search permission. With trigger=0 the target
# itself is unreadable.
trigger=1
. "$CASE_COMMON"
mkdir -p logs/current logs/private
echo started > logs/current/job.log
echo 'out of memory' > logs/private/kernel.log
ln -s ../private/kernel.log logs/current/kernel.log
if ((trigger)); then chmod 0 logs/private; else chmod 0 logs/private/kernel.log; fi
start_session --simulate 1 --export logs=logs
run_tgfs read nodes/sim0/files/logs/current/@all:filter=grep:pattern=memory
expect_status '[13]'
expect_output 'kernel.log'
