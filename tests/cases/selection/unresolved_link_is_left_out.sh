#!/bin/bash
# An exported directory has a symbolic link to a file in a directory without search permission. A listing drops each
# entry whose lookup fails, so `@all` is complete and does not name the link. With trigger=0 the directory can be
# searched and the file itself is unreadable; the link is then a failed member.
# expected_failure: strict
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
