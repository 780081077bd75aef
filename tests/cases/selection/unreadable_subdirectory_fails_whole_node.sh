#!/bin/bash
# An export has two run directories and an unreadable `lost+found`. `@all/app.log` reads both logs, and names
# `lost+found` with its error. With trigger=0 that directory is readable.
trigger=1
. "$CASE_COMMON"
mkdir -p scratch/{run1,run2,lost+found}
echo started | tee scratch/run{1,2}/app.log
if ((trigger)); then chmod 0 scratch/lost+found; fi
start_session --simulate 1 --export scratch=scratch
run_tgfs read nodes/sim0/files/scratch/@all/app.log
expect_output '^2 members: run\[1-2\]'
if ((trigger)); then expect_output '^EACCES: lost\+found'; fi
