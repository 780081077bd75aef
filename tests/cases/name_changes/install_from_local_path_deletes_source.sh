#!/bin/bash
# `install SOURCE GROUP` in an export with `unlink`, where SOURCE is a member by its local path. The content must
# survive, whether install succeeds or is refused. With trigger=0 the source is outside the export.
# user: root
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
echo new | tee hosts/sim0/app.conf app.conf > /dev/null
echo old > hosts/sim1/app.conf
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw,unlink'
run_command install -m 644 "$( ((trigger)) && echo hosts/sim0/app.conf || echo app.conf)" mnt/nodes/@all/files/data/app.conf
check_known_issue expect_equal "sim0's file" new "$(cat hosts/sim0/app.conf 2>&1)"
