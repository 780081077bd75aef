#!/bin/bash
# One of the directories that `@all` matches is unreadable, as `lost+found` is. The files of the other directories are read.
# With trigger=0 that directory is readable.
. "$CASE_COMMON"
trigger=1
mkdir -p scratch/{run1,run2,lost+found}
echo started | tee scratch/run{1,2}/solver.log
((!trigger)) || chmod 0 scratch/lost+found
start_session --simulate 2 --export scratch=scratch
run_tgfs read nodes/@all/files/scratch/@all/@all
expect_output '^4 members: '
