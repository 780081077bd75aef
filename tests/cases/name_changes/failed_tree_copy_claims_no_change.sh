#!/bin/bash
# A log in the source of `tgfs cp -r` grows during the copy, so the command fails. If it says that no node was changed,
# every file must have its old content. With trigger=0 the log does not grow.
. "$CASE_COMMON"
trigger=1
mkdir -p app export/app
echo old > export/app/app.conf
echo new > app/app.conf
truncate -s 20M app/log
start_session --simulate 1 --export "data=$PWD/export:rw"
if ((trigger)); then while :; do echo line >> app/log; done & fi
run_tgfs cp -r app data/
has_output 'no node was changed' || exit 0
expect_equal "the node's file after <$output>" old "$(< export/app/app.conf)"
