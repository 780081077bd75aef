#!/bin/bash
# `tgfs chmod` applies that command on each node (tools.md). `chmod 770 DIRECTORY` keeps the set-group-ID bit of a project
# directory, and `tgfs chmod 770` clears it, so later files get another group. With trigger=0 the mode is symbolic.
trigger=1
. "$CASE_COMMON"
mkdir -p hosts/sim0/project local
chmod 2775 hosts/sim0/project local
mode=o-rx
if ((trigger)); then mode=770; fi
start_session --simulate 1 --export 'data=hosts/{node}:rw'
chmod "$mode" local
run_tgfs chmod "$mode" data/project
expect_status 0
expect_equal 'mode of the directory' "$(stat -c %a local)" "$(stat -c %a hosts/sim0/project)"
