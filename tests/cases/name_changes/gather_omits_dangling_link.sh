#!/bin/bash
# A backup with `tgfs cp --gather -r` meets a link whose target is absent, as on storage that is not mounted. It must
# copy the link or name it, as it names other links that it cannot follow, and not call the node complete. With
# trigger=0 the target exists.
. "$CASE_COMMON"
trigger=1
mkdir -p export/run export/storage
echo input > export/run/input
ln -s ../storage/checkpoint export/run/checkpoint
if ((!trigger)); then echo state > export/storage/checkpoint; fi
start_session --simulate 1 --export "data=$PWD/export"
run_tgfs cp --gather -r data/run backup
if [[ ! -e backup/sim0/run/checkpoint && ! -L backup/sim0/run/checkpoint ]]; then
  expect_output checkpoint
  expect_status 3
fi
