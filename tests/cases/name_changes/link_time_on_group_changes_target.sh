#!/bin/bash
# `mv` or `cp -a` of a tree into a group on the mount sets each link's own time with AT_SYMLINK_NOFOLLOW. The mount
# applies that to the link's target, although it refuses other changes through a group's link. The copy exits with 0,
# and the target has the link's time, which misleads `make` and `cp -u`. With trigger=0 the path names one node.
# user: root
trigger=1
. "$CASE_COMMON"
mkdir -p hosts/sim{0,1} release
echo 'version 1' | tee hosts/sim{0,1}/libsolver.so.1 > /dev/null
touch -d '2020-01-01 UTC' hosts/sim{0,1}/libsolver.so.1
ln -s libsolver.so.1 release/libsolver.so
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
nodes=sim0
if ((trigger)); then nodes=@all; fi
run_command cp -a release/libsolver.so "mnt/nodes/$nodes/files/data/"
expect_equal "year of libsolver.so.1 after exit status $exit_status" 2020 "$(date -u -r hosts/sim0/libsolver.so.1 +%Y)"
