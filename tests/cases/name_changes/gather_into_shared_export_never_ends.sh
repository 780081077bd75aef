#!/bin/bash
# The operator's working directory is also the nodes' export, as on a shared file system. `tgfs cp --gather -r` of the
# export into its subdirectory must end, with a copy or with a refusal as cp's, and must not fill the file system with
# directories. With trigger=0 the destination is outside the export.
. "$CASE_COMMON"
trigger=1
mkdir -p run/backup backup
echo result > run/output
start_session --simulate 4 --ranks-per-node 1 --export "data=$PWD/run"
run_command timeout 15 tgfs cp --gather -r data "$( ((trigger)) && echo run/backup || echo backup)"
expect_at_most "directories for 4 copies of one file, after exit status $exit_status" 100 "$(find run backup -type d | wc -l)"
expect_status '[013]'
