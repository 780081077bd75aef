#!/bin/bash
# An operator has made a gathered copy private. The next `tgfs cp --gather` replaces it. As with cp, only a new file
# gets the source's mode, and a replacement keeps the permission bits or is refused. With trigger=0 the source is
# private too.
. "$CASE_COMMON"
trigger=1
mkdir export
echo 'token 1' > export/service.conf
chmod "$( ((trigger)) && echo 644 || echo 600)" export/service.conf
start_session --simulate 1 --export "data=$PWD/export"
tgfs cp --gather data/service.conf backup
chmod 600 backup/sim0/service.conf
echo 'token 2' > export/service.conf
run_tgfs cp --gather data/service.conf backup
expect_equal mode 600 "$(stat -c %a backup/sim0/service.conf)"
