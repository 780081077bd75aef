#!/bin/bash
# `cp -u SOURCE GROUP` must update members that are older than SOURCE, or fail. The group's modification time is the
# current time, so cp, `rsync -u` and make skip it and exit with status 0.
# user: root
# expected_failure: strict
. "$CASE_COMMON"
trigger=1  # 0: the destination is the single file.

mkdir -p hosts/sim{0,1}
echo old | tee hosts/sim{0,1}/app.conf
echo new > app.conf
touch -d '1 day ago' hosts/*/app.conf
touch -d '1 minute ago' app.conf
start_mounted_session --simulate 2 --export 'app=hosts/{node}:rw'
if ((trigger)); then nodes=@all; else nodes=sim0; fi
run_command cp -u app.conf mnt/nodes/$nodes/files/app/app.conf
((exit_status != 0)) || expect_equal 'content after cp -u' new "$(< hosts/sim0/app.conf)"
