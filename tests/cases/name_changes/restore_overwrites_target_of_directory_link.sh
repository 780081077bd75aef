#!/bin/bash
# An operator backs up a run with `tgfs cp --gather -r`, which stores the link `latest` as a directory. The job then
# writes step2 and points `latest` to it. The restore with `tgfs cp -r` must not overwrite step2, which the backup does
# not have. cp refuses to put a directory over a link, and replacing the link is correct too. With trigger=0 `latest`
# keeps its target.
. "$CASE_COMMON"
trigger=1
mkdir -p export/run/step1
echo 'state of step 1' > export/run/step1/checkpoint
ln -s step1 export/run/latest
start_session --simulate 1 --export "data=$PWD/export:rw"
run_tgfs cp --gather -r data/run backup
expect_status 0
mkdir export/run/step2
echo 'state of step 2' > export/run/step2/checkpoint
if ((trigger)); then ln -sfn step2 export/run/latest; fi
run_tgfs cp -r backup/sim0/run data/
expect_equal "step2 after exit status $exit_status" 'state of step 2' "$(< export/run/step2/checkpoint)"
